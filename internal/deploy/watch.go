package deploy

import (
	"context"
	"errors"
	"reflect"
	"time"
)

const watchEvery = 500 * time.Millisecond

// Watch reports each change to the machine's folder that o was read from, until
// ctx ends. It reports an error once, and only if that outlasts a copy in progress.
func (o *Orders) Watch(ctx context.Context, dir string, report func(*Orders, error)) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for failures := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		next, err := ReadOrders(dir)
		if err == nil {
			err = next.checkFollows(o)
		}
		if err != nil {
			if failures++; failures == 2 {
				report(nil, err)
			}
			continue
		}
		if failures = 0; !reflect.DeepEqual(next.Layout, o.Layout) {
			o = next
			report(o, nil)
		}
	}
}

func (o *Orders) checkFollows(present *Orders) error {
	switch {
	case !o.Deputy.SameCluster(present.Deputy.Credentials()):
		return errors.New("the folder is another cluster's")
	case o.Machine.Name != present.Machine.Name:
		return errors.New("the folder is another machine's")
	case o.Layout.Serial < present.Layout.Serial:
		return errors.New("the folder is older than the one in use")
	}
	return nil
}
