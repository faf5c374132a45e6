package gateway

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// watchBench is a gateway's watchers, one for each directory from 1 on, with a pretended clock.
type watchBench struct {
	watchers
	bells []<-chan struct{}
	woken []int
	now   time.Duration
	round uint64
}

func newWatchBench(streams int) *watchBench {
	b := &watchBench{}
	for i := range streams {
		bell, _ := b.join(uint64(i + 1))
		b.bells = append(b.bells, bell)
	}
	b.pass(2*time.Second, true)
	return b
}

func (b *watchBench) notify(dirs ...uint64) {
	b.round++
	for _, variant := range []string{"lsm", "btree"} {
		b.hear(&node.Peer{ID: variant, Variant: variant}, &wire.Notice{After: b.round - 1, Through: b.round, Directories: dirs}, b.now)
	}
}

// pass returns how often a stream was woken in a span, and how many never were.
func (b *watchBench) pass(span time.Duration, withNotices bool) (wakings, unwoken int) {
	b.woken = make([]int, len(b.bells))
	for end := b.now + span; b.now < end; b.now += node.Tick {
		if withNotices && b.now%(250*time.Millisecond) == 0 {
			b.notify()
		}
		b.tick(b.now)
		for i, bell := range b.bells {
			if len(bell) > 0 {
				<-bell
				b.woken[i]++
			}
		}
	}
	for _, times := range b.woken {
		wakings += times
		if times == 0 {
			unwoken++
		}
	}
	return wakings, unwoken
}

func TestIdleWatchersSleepUntilTheirFeedChanges(t *testing.T) {
	b := newWatchBench(2000)
	if wakings, _ := b.pass(2*time.Second, true); wakings > 21 {
		t.Errorf("they were woken %d times", wakings)
	}
	b.notify(1500)
	if wakings, _ := b.pass(node.Tick, true); b.woken[1499] != 1 || wakings > 2 {
		t.Errorf("%d were woken, and the right one %d times", wakings, b.woken[1499])
	}
}

func TestEveryWatcherIsWokenIfANoticeIsMissed(t *testing.T) {
	b := newWatchBench(2000)
	b.round++
	if wakings, unwoken := b.pass(2*time.Second, true); unwoken > 0 || wakings > 2021 {
		t.Errorf("after a gap, %d were woken and %d were not", wakings, unwoken)
	}
	b.pass(noticeSilence, false)
	if wakings, unwoken := b.pass(2*time.Second, false); unwoken > 0 || wakings > 4000 {
		t.Errorf("in a silence, %d were woken and %d were not", wakings, unwoken)
	}
	b.round = 1
	b.pass(2*time.Second, true)
	if wakings, _ := b.pass(time.Second, true); wakings > 11 {
		t.Errorf("when notices came again, %d were woken", wakings)
	}
}
