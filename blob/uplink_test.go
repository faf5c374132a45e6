package blob

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// sendMany makes 300 uploads at once by a pretend clock, and returns their failures and how long they took.
func sendMany(b *bucket, try func(context.Context, *watchdog) error) (failures []error, took time.Duration) {
	var (
		mu      sync.Mutex
		uploads sync.WaitGroup
	)
	began := time.Now()
	for range 300 {
		uploads.Go(func() {
			err := b.send(context.Background(), io.NewSectionReader(strings.NewReader("x"), 0, 1), func(ctx context.Context, _ io.Reader, _ string) error {
				return try(ctx, ctx.Value(watchdogKey{}).(*watchdog))
			})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			}
		})
	}
	uploads.Wait()
	return failures, time.Since(began)
}

// sharedLink carries one piece of ten in each step, for its uploads in turn.
func sharedLink(step time.Duration) func(context.Context, *watchdog) error {
	link := make(chan struct{}, 1)
	return func(ctx context.Context, w *watchdog) error {
		for range 10 {
			select {
			case link <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			time.Sleep(step)
			<-link
			w.count(1)
		}
		return nil
	}
}

func TestUploadsDoNotStarveEachOtherOnASlowLink(t *testing.T) {
	for _, step := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			b := &bucket{uplink: newUplink()}
			sendMany(b, sharedLink(time.Microsecond)) // the link was fast at first
			failures, took := sendMany(b, sharedLink(step))
			if needed := 3000 * step; len(failures) > 0 || took > needed*11/10 {
				t.Errorf("%d uploads failed in %v, on a link that needs %v", len(failures), took, needed)
			}
		})
	}
}

func TestAFarBucketGetsManyUploadsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, took := sendMany(&bucket{uplink: newUplink()}, func(context.Context, *watchdog) error {
			time.Sleep(time.Second)
			return nil
		})
		if len(failures) > 0 || took > 8*time.Second {
			t.Errorf("they took %v, and gave %v", took, failures)
		}
	})
}

func TestUploadsThatWaitTheirTurnFailInTimeWhenTheBucketHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, took := sendMany(&bucket{uplink: newUplink()}, func(ctx context.Context, w *watchdog) error {
			w.count(1) // the buffers on the way take some
			<-ctx.Done()
			return ctx.Err()
		})
		if len(failures) != 300 || !errors.Is(failures[0], errStalled) || took > 2*stallTime {
			t.Errorf("%d uploads failed, after %v", len(failures), took)
		}
	})
}

func TestAnUploadThatAloneNeverMovesFailsBesideOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Pointer[watchdog]
		link := sharedLink(200 * time.Millisecond)
		failures, _ := sendMany(&bucket{uplink: newUplink()}, func(ctx context.Context, w *watchdog) error {
			stuck.CompareAndSwap(nil, w)
			if stuck.Load() != w {
				return link(ctx, w)
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if len(failures) != 1 || !errors.Is(failures[0], errStalled) {
			t.Errorf("got %v", failures)
		}
	})
}
