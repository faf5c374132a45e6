//go:build !linux

package uptime

import (
	"sync"
	"time"
)

var clock = struct {
	sync.Mutex
	readAt time.Time
	passed time.Duration
}{readAt: time.Now()}

// Now counts, from each reading to the next, the more of what the monotonic clock and
// the wall clock have. So a wall clock that is set can end a lease early, but never late.
func Now() time.Duration {
	clock.Lock()
	defer clock.Unlock()
	now := time.Now()
	clock.passed += max(now.Sub(clock.readAt), now.Round(0).Sub(clock.readAt))
	clock.readAt = now
	return clock.passed
}
