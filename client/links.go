package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

// A client keeps every link to a cell that it uses, and makes a spare before it needs one. So a
// gateway's fault costs no handshake while calls wait, and a stall of the whole cell costs none at all.

const (
	// A handshake that has taken headStart is joined by one with the next gateway.
	headStart = 250 * time.Millisecond
	// The pause between tours of the gateways doubles, from firstPause to longestPause, or to what the shortest TTL allows.
	firstPause   = 50 * time.Millisecond
	longestPause = 1600 * time.Millisecond

	// The spare is made once the client has lived for spareAfter, and for spareFactor times as long as
	// its first link took. So a short command makes none, and a crowd that starts together makes them slowly.
	spareAfter  = 500 * time.Millisecond
	spareFactor = 10
	// upkeepEvery is the mean time between tries to replace a lost link, and to return to the preferred gateway.
	upkeepEvery = 5 * time.Second
	// deadAfter is how long a link that is not in use may leave its trial unanswered. A gateway gives up far sooner.
	deadAfter = 10 * time.Second

	// dialAfter is the least trouble for which a client without a spare makes one at once.
	dialAfter = 100 * time.Millisecond
	// Two gateways that both answer pings and serve nothing mean a stalled cell, far more often than
	// two faults. So unless they say that they are cut off, a third is tried only after widenAfter.
	widenAfter = 5 * time.Second
)

// run keeps the cell linked until it is closed, or rests (idle.go).
func (c *cell) run() {
	c.search(0)
	c.mu.Lock()
	first := min(max(spareAfter, spareFactor*c.dialTime), handshakeTime)
	c.mu.Unlock()
	upkeep := time.NewTimer(first + rand.N(first))
	defer upkeep.Stop()
	for {
		select {
		case <-c.lacking:
			c.search(rand.N(len(c.gateways.all())))
		case <-upkeep.C:
			if c.restIfIdle() {
				return
			}
			c.upkeep()
			upkeep.Reset(upkeepEvery/2 + rand.N(upkeepEvery))
		case <-c.ctx.Done():
			return
		}
	}
}

// lacksLink reports whether calls are waiting that another link could help.
func (c *cell) lacksLink() bool {
	if c.link == nil {
		return true
	}
	if c.trouble < max(dialAfter, c.overdueAfter(), min(2*c.dialTime, silentAfter)) {
		return false
	}
	heard := 0
	for _, l := range c.links {
		if l != nil && !l.isSilent() && !l.cutOff {
			heard++
		}
	}
	return heard < min(len(c.links), 2+int(c.trouble/widenAfter))
}

// search tours the gateways, from the given one, for as long as a link is lacking.
func (c *cell) search(first int) {
	wanted, cancel := context.WithCancel(c.ctx)
	defer cancel()
	ended := make(chan struct{}, 1)
	for turn, pause := 1, firstPause; ; turn++ {
		c.mu.Lock()
		count := len(c.links)
		lacks := c.lacksLink()
		began := lacks && c.beginDial(wanted, (first+turn-1)%count, ended)
		pause = min(pause, c.ttls.longestPause())
		c.mu.Unlock()
		if !lacks || wanted.Err() != nil {
			return
		}
		if began {
			select {
			case <-ended:
			case <-time.After(headStart):
			}
		}
		if turn%count == 0 {
			c.pauseSearch(pause + rand.N(pause))
			pause *= 2
		}
	}
}

// pauseSearch waits between two tours, unless a handshake that is under way ends the need.
func (c *cell) pauseSearch(pause time.Duration) {
	over := time.After(pause)
	for {
		c.mu.Lock()
		lacks := c.lacksLink()
		c.mu.Unlock()
		if !lacks {
			return
		}
		select {
		case <-c.lacking:
		case <-over:
			return
		case <-c.ctx.Done():
			return
		}
	}
}

// beginDial reports whether it has begun to dial a gateway, which it does unless that is being
// dialled or heard already. Ended may be nil. It is for use under the cell's lock.
func (c *cell) beginDial(wanted context.Context, gateway int, ended chan<- struct{}) bool {
	old := c.links[gateway]
	spare := c.isServed()
	if c.dialling[gateway] || old != nil && !old.isSilent() || spare && !c.mayDialSpare(gateway) {
		return false
	}
	c.dialling[gateway] = true
	go func() {
		defer signal(ended)
		began := now()
		l, err := c.dial(c.ctx, wanted, gateway, spare)
		took := now() - began
		if err == nil {
			c.client.follow(l.listed, l.cutOff)
			if old != nil {
				sleep(old.ctx, pingAfter) // the gateway has woken, so the old link will speak unless that is broken
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.dialling[gateway] = false
		if err == nil {
			c.dialTime = cmp.Or(c.dialTime, took)
			c.keep(l)
		} else if wanted.Err() == nil {
			c.dialError = err
			c.noteRefusal(gateway, err)
		}
	}()
	return true
}

// keep takes a new link, unless the gateway is heard on an older one.
func (c *cell) keep(l *link) {
	old := c.links[l.gateway]
	if old != nil && !old.isSilent() {
		l.cancel()
		return
	}
	c.links[l.gateway] = l
	c.dialError = nil
	if old != nil {
		old.cancel()
	}
	go c.receive(l)
	if c.link == nil || c.link == old {
		c.use(l)
	} else if c.trouble >= c.overdueAfter() {
		c.race(now())
	} else if l.gateway == 0 {
		c.beginTrial(l, now())
	}
	signal(c.lacking) // a search may be waiting for just this
	c.client.latest.CompareAndSwap(nil, c)
	signal(c.client.linked)
}

// drop forgets a link that has ended, and recalls its attempts. It is for use within report.
func (c *cell) drop(l *link) {
	if c.links[l.gateway] == l {
		c.links[l.gateway] = nil
	}
	if c.bypass.link == l {
		c.endBypass()
	}
	if c.link == l {
		c.unlinkedAt = now() - c.trouble
		c.use(c.bestLink())
	}
	for _, tag := range c.callsOn(l) {
		c.recall(c.calls[tag])
	}
	if c.link == nil {
		signal(c.lacking)
	}
}

// bestLink returns the first link of which nothing bad is known, or else any, or else nil.
func (c *cell) bestLink() (best *link) {
	for _, l := range c.links {
		if l == nil {
			continue
		}
		if !l.cutOff && !l.trial.pending {
			return l
		}
		best = l
	}
	return best
}

// upkeep makes the links that no call is waiting for: one to the preferred gateway,
// so that the load evens out again after a failure, and a spare.
func (c *cell) upkeep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hedgeCredit = (c.hedgeCredit + hedgeGift) / 2
	c.giveBackSpares()
	c.giveBackBypass()
	at, count := now(), 0
	for _, l := range c.links {
		if l == nil {
			continue
		}
		count++
		if l != c.link && l.trial.pending && at-l.trial.beganAt > deadAfter {
			l.cancel()
		}
	}
	if c.isPassing() {
		return
	}
	if home := c.links[0]; home == nil {
		c.beginDial(c.ctx, 0, nil)
	} else if home != c.link {
		c.beginTrial(home, at)
	}
	if count < 2 && len(c.links) > 1 {
		// It is drawn, so that the clients of a gateway that fails spread over the others.
		c.beginDial(c.ctx, 1+rand.N(len(c.links)-1), nil)
	}
}
