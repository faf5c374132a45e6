//go:build known

package test

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ledgerline/meta"
)

// watchfulUser is another user, who reads the root ten times a second.
type watchfulUser struct {
	stop func()

	mu       sync.Mutex
	last     time.Time
	longest  time.Duration
	failures map[string]int
}

func (c *cellOfUsers) bystander() *watchfulUser {
	u := c.user("bystander", 3000)
	ctx, cancel := context.WithCancel(context.Background())
	b := &watchfulUser{stop: cancel, last: time.Now(), failures: map[string]int{}}
	c.Cleanup(cancel)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			u.Go(&meta.Request{Op: meta.OpStat}, func(_ *meta.Reply, err error) {
				b.mu.Lock()
				defer b.mu.Unlock()
				if err != nil {
					b.failures[err.Error()]++
					return
				}
				b.longest, b.last = max(b.longest, time.Since(b.last)), time.Now()
			})
		}
	}()
	return b
}

// report returns its longest time without an answer, and its errors in words.
func (b *watchfulUser) report() (gap time.Duration, failures string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.failures) > 0 {
		failures = fmt.Sprint(b.failures)
	}
	return max(b.longest, time.Since(b.last)).Round(time.Millisecond), failures
}
