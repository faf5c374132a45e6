package sim

import (
	"fmt"
	"slices"
	"time"
)

// What a sound machine has, and a slow one only a part of.
const (
	soundSync           = 2 * time.Millisecond
	soundLag            = time.Millisecond
	soundBytesPerSecond = 20 << 20
)

// slowness leaves a site one of so many parts of a processor, a disk or a link. The zero slowness is none.
type slowness struct {
	processor, disk, link float64
	// slice is how long it runs at a time. A long one makes a stutter.
	slice time.Duration
}

// drag is what a slowness comes to at one site.
type drag struct {
	duty duty
	// syncTakes is added to each sync, and linkTakes to each message to or from it.
	syncTakes, linkTakes time.Duration
	// slowed has the times in which it was slow.
	slowed []interval
}

func (s *site) isSlowAt(at, grace time.Duration) bool {
	return slices.ContainsFunc(s.slowed, func(t interval) bool { return t.from <= at && at <= t.to+grace })
}

// slow slows some sites for a while. It reaches its full degree after onset, as when a neighbour's work builds up.
func (s *storm) slow(how slowness, onset, span time.Duration, sites ...*site) {
	s.announce(span, "slowness %v of %v, within %v", how, sites, onset)
	s.trouble(span, sites...)
	for _, target := range sites {
		target.slowed = append(target.slowed, interval{s.now, s.now + span})
	}
	const steps = 20
	for step := range time.Duration(steps) {
		s.after(onset*step/steps, func() { how.impose(float64(step+1)/steps, sites) })
	}
	s.after(span, func() { how.impose(0, sites) })
}

// impose takes a degree from 0 to 1.
func (how slowness) impose(degree float64, sites []*site) {
	added := func(parts float64, sound time.Duration) time.Duration {
		return time.Duration(degree * max(parts-1, 0) * float64(sound))
	}
	for _, s := range sites {
		s.duty = duty{runs: how.slice, stops: added(how.processor, how.slice)}
		s.syncTakes = added(how.disk, soundSync)
		s.linkTakes = added(how.link, soundLag)
		s.machine.uplink.bytesPerSecond = 0
		if s.linkTakes > 0 {
			s.machine.uplink.bytesPerSecond = int(soundBytesPerSecond * soundLag / (soundLag + s.linkTakes))
		}
	}
}

func (how slowness) String() string {
	return fmt.Sprintf("(processor 1/%.3g in slices of %v, disk 1/%v, link 1/%v)", max(how.processor, 1), how.slice, max(how.disk, 1), max(how.link, 1))
}
