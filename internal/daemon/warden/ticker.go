package warden

import (
	"context"
	"time"
)

// origin is the moment from which every period counts.
var origin = time.Now()

// awaitNext waits for the next whole multiple of a period, and reports whether ctx goes on.
// So the checks of all a warden's nodes share one wake-up. A stall is not made up.
func awaitNext(ctx context.Context, period time.Duration) bool {
	select {
	case <-time.After(period - time.Since(origin)%period):
		return true
	case <-ctx.Done():
		return false
	}
}
