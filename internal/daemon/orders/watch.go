package orders

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

const watchEvery = 500 * time.Millisecond

// Watch reports each change to the folder that o was read from, until
// ctx ends. It reports an error once, and only if that outlasts a copy in progress.
func (o *Orders) Watch(ctx context.Context, w *warden.Warden, report func(*Orders, error)) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for failures := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		next, err := o.Reread()
		if err == nil {
			err = next.checkFollows(o, w)
		}
		if err != nil {
			if failures++; failures == 2 {
				report(nil, err)
			}
			continue
		}
		if failures = 0; !reflect.DeepEqual(next.Layout, o.Layout) || next.series() != o.series() || !slices.Equal(next.Edits, o.Edits) {
			o = next
			report(o, nil)
		}
	}
}

func (o *Orders) series() pki.Series { return o.Deputy.Trust().Series }

func (o *Orders) checkFollows(present *Orders, w *warden.Warden) error {
	switch {
	case !o.Deputy.Trust().SameCluster(present.Deputy.Trust()):
		return errors.New("the folder is another cluster's")
	case o.Machine.Name != present.Machine.Name:
		return errors.New("the folder is another machine's")
	case o.Layout.Serial < present.Layout.Serial, len(o.Layout.Cells) < len(present.Layout.Cells),
		o.series().Newest < present.series().Newest, o.series().Oldest < present.series().Oldest:
		return errors.New("the folder is older than the one in use")
	}
	return cmp.Or(w.CheckHasEveryCell(o.Layout), w.CheckKeepsEveryMachine(present.Layout, o.Layout))
}
