package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/meta"
)

// ErrOlderRules is the meta.Invalid of a request that needs newer rules than its cell follows. No other
// meta.Invalid says so: a gateway of an older release gives that code for whatever it cannot decode.
var ErrOlderRules = fmt.Errorf("%w: the cell still follows older rules", meta.Invalid)

// linkRules is what a link's gateway has said of the cell's rules, while it heard the leader. One question
// is enough for a link: the cell switches only if that process has the new rules, and so decodes all that needs them.
type linkRules struct {
	// known is 0 until heardAt.
	known   meta.Rules
	heardAt time.Duration
	isAsked bool
	// waiting has the tags of the calls that await the answer.
	waiting []uint64
}

// noteAccepted follows the success of a request, which shows that the cell has its rules.
func (r *linkRules) noteAccepted(needs meta.Rules) {
	if r.known != 0 && r.known < needs {
		r.known, r.heardAt = needs, now()
	}
}

// explainInvalid handles that answer to a call which the oldest rules lack. It left no
// retry record if the rules were the reason, so an earlier attempt may yet be ordered after a switch.
func (c *cell) explainInvalid(k *call, l *link) {
	switch rules := &l.rules; {
	case rules.known == 0:
		c.awaitRules(k, l)
	case rules.known < k.needs:
		c.fail(k, fmt.Errorf("%w, and the request needs rules %d; see `ledgerline status`", ErrOlderRules, k.needs))
	case k.sentAt < rules.heardAt:
		c.send(k) // the switch may have come in between
	default:
		c.fail(k, meta.Invalid)
	}
}

// awaitRules lets a call wait only for statusTime, since the gateway may have stalled. The
// question goes on, since its handshake takes longer over a long way, or in a crowd.
func (c *cell) awaitRules(k *call, l *link) {
	rules := &l.rules
	if !rules.isAsked {
		rules.isAsked = true
		go c.learnRules(l)
	}
	rules.waiting = append(rules.waiting, k.tag)
	if len(rules.waiting) == 1 {
		time.AfterFunc(statusTime, func() { c.report(func() { c.endWaits(l, c.send) }) })
	}
}

func (c *cell) endWaits(l *link, next func(*call)) {
	waiting := l.rules.waiting
	l.rules.waiting = nil
	for _, tag := range waiting {
		if k := c.calls[tag]; k != nil {
			next(k)
		}
	}
}

// learnRules takes a gateway that cannot say for one that has refused the calls.
func (c *cell) learnRules(l *link) {
	known := c.askForRules(l)
	c.report(func() {
		l.rules.known, l.rules.heardAt, l.rules.isAsked = known, now(), false
		c.endWaits(l, func(k *call) {
			if known == 0 {
				c.retry(k, meta.NoMajority, 0)
			} else {
				c.explainInvalid(k, l)
			}
		})
	})
}

// askForRules returns 0 unless the gateway hears the leader. It keeps no connection, since every client may ask.
func (c *cell) askForRules(l *link) meta.Rules {
	conn, err := c.gateways.open(l.gateway)
	if err != nil {
		return 0
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTime)
	defer cancel()
	heard, err := api.NewCellClient(conn).Status(ctx, new(emptypb.Empty))
	if err != nil || heard.Stale {
		return 0
	}
	return meta.Rules(heard.Rules)
}
