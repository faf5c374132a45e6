package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/meta"
)

const (
	// sweepEvery is how often a cell with calls looks at their deadlines and its links.
	sweepEvery = 10 * time.Millisecond
	// The rest between attempts doubles, from firstRest up to longestRest.
	firstRest   = 10 * time.Millisecond
	longestRest = 320 * time.Millisecond
	// lastAttemptSlack allows for an attempt that takes longer than the one before.
	lastAttemptSlack = 60 * time.Millisecond

	// overloadPatience is how long meta.Overloaded is retried. Each such retry
	// costs the credit of ten answers, so together they add a tenth to the load.
	overloadPatience = 100 * time.Millisecond
	retryCost        = 10
	maxCredit        = 100 * retryCost
)

var errSilence = fmt.Errorf("%w: no answer came in time", meta.NoMajority)

var errDefaultLeft = fmt.Errorf("%w: the directory has a default retention of an earlier release, and takes no entries until an operator clears that", meta.Retained)

// answered handles the reply to a call's attempt.
func (c *cell) answered(k *call, reply string) {
	l := k.link
	l.inFlight--
	k.link = nil
	code := meta.Code(reply[0])
	if !code.Refused() && code != meta.OutcomeUnknown {
		c.hasAnswered.Store(true)
		c.client.latest.Store(c)
	}
	if code == meta.Invalid && k.needs > meta.OldestRules {
		c.explainInvalid(k, l)
		return
	}
	switch code {
	case meta.OutcomeUnknown:
		k.unresolved, k.leftOn = !k.op.IsRead(), nil
		c.retry(k, meta.NoMajority, 0)
	case meta.NoMajority, meta.Overloaded:
		if refusal, explained := meta.RefusalIn(reply); explained {
			c.retry(k, refusal, refusal.Wait)
		} else if code == meta.NoMajority && c.rolledBack {
			c.retry(k, ErrRolledBack, 0)
		} else {
			c.retry(k, code, 0)
		}
	case meta.SessionEnded, meta.StaleRequest:
		if code == meta.SessionEnded && k.session != nil {
			k.session.lose()
		}
		// Whatever an earlier keepalive did, nothing of it is left to be in doubt about.
		k.unresolved = k.unresolved && k.op != meta.OpKeepAlive
		c.fail(k, code)
	case meta.OK:
		l.rules.noteAccepted(k.needs)
		c.credit = min(c.credit+1, maxCredit)
		c.end(k, reply, nil)
	default:
		c.credit = min(c.credit+1, maxCredit)
		switch {
		case k.withdrawn != nil:
			c.reroute(k, k.withdrawn)
		case c.isMisrouted(k):
			c.reroute(k, k.decoded()) // the error may be a forward's
		case code == meta.Retained && creates(k.op): // no lock stops a directory from taking entries
			c.end(k, "", errDefaultLeft)
		default:
			c.end(k, "", code)
		}
	}
}

// retry rests a call before its next attempt, if it may have one. The rest is no shorter than the gateway has asked for.
func (c *cell) retry(k *call, refusal error, asked time.Duration) {
	at := now()
	rest := min(firstRest<<min(k.attempts-1, 16), longestRest)
	if k.op.IsUrgent() && !errors.Is(refusal, meta.Overloaded) {
		rest = min(rest, c.ttls.longestPause())
	}
	k.refusal, k.retryAt = refusal, at+max(rest/2, asked)+rand.N(rest)
	// An attempt that the deadline cut short would turn a plain refusal into an
	// unknown outcome, so none starts without the time that the last one took.
	late := !k.unresolved && k.retryAt+(at-k.sentAt)+lastAttemptSlack > k.startedAt+c.patience
	if late || k.unresolved && !k.repeatable || errors.Is(refusal, meta.Overloaded) && !c.mayAddLoad(k) {
		c.fail(k, refusal)
		return
	}
	c.resting = append(c.resting, k.tag)
}

// mayAddLoad decides whether a call is worth sending to an overloaded cell again.
func (c *cell) mayAddLoad(k *call) bool {
	if k.op.IsUrgent() || k.unresolved || c.client.isForLongJob && isAboutLoad(k.refusal) {
		return true
	}
	if k.retryAt > k.startedAt+overloadPatience || c.credit < retryCost {
		return false
	}
	c.credit -= retryCost
	return true
}

// isAboutLoad tells a refusal that any request would have got from one that is due to what this one names.
func isAboutLoad(err error) bool {
	refusal, isExplained := errors.AsType[meta.Refusal](err)
	return isExplained && refusal.Cause != meta.KeepsChanging
}

// fail ends a call that has no voted answer. If it may have taken effect, the
// error says so, and matches no other code.
func (c *cell) fail(k *call, why error) {
	if k.unresolved || k.link != nil && !k.op.IsRead() {
		if why != meta.StaleRequest {
			c.inquire(k)
		}
		if errors.As(why, new(meta.Code)) {
			why = fmt.Errorf("%w: the request may have taken effect", meta.OutcomeUnknown)
		} else {
			why = fmt.Errorf("%w: the request may have taken effect: %w", meta.OutcomeUnknown, why)
		}
	}
	c.end(k, "", why)
}

// recall gives up waiting for a call's attempt, and sends another at once if it may.
func (c *cell) recall(k *call) {
	if !k.link.answeredAll {
		k.leftOn = nil
		if !k.unresolved && !k.op.IsRead() {
			k.leftOn = k.link
		}
		k.unresolved = !k.op.IsRead()
	}
	k.link.inFlight--
	k.link = nil
	if k.repeatable || !k.unresolved {
		c.send(k)
	} else {
		c.fail(k, meta.NoMajority)
	}
}

// callsOn returns the tags of the calls that wait for a link, oldest first.
func (c *cell) callsOn(l *link) (tags []uint64) {
	for _, tag := range c.overtime {
		if k := c.calls[tag]; k != nil && k.link == l {
			tags = append(tags, tag)
		}
	}
	for tag := c.oldest + 1; len(tags) < l.inFlight && tag <= c.newest; tag++ {
		if k := c.calls[tag]; k != nil && k.link == l {
			tags = append(tags, tag)
		}
	}
	return tags
}

// keepSweeping sets the timer for a sweep. An idle cell has none.
func (c *cell) keepSweeping() {
	switch {
	case c.sweeping:
	case c.sweeper == nil:
		c.sweeper = time.AfterFunc(sweepEvery, func() { c.report(c.sweep) })
	default:
		c.sweeper.Reset(sweepEvery)
	}
	c.sweeping = true
}

// sweepIfIdle brings the last sweep forward, so that a lone request costs no timer's firing.
func (c *cell) sweepIfIdle() {
	if len(c.calls) == 0 && c.sweeping && c.sweeper.Stop() {
		c.sweep()
	}
}

// sweep ends the calls whose patience has run out, and sends those that have rested.
func (c *cell) sweep() {
	at := now()
	for ; c.oldest < c.newest; c.oldest++ {
		if k := c.calls[c.oldest+1]; k != nil {
			if at < k.startedAt+c.patience {
				break
			}
			if k.isBeingWorkedOn(at) {
				c.overtime = append(c.overtime, k.tag)
				continue
			}
			if k.link != nil && k.attempts == 1 {
				k.link.givenUp++
			}
			c.fail(k, c.excuse(k))
		}
	}
	c.sweepOvertime(at)
	c.resting = slices.DeleteFunc(c.resting, func(tag uint64) bool {
		k := c.calls[tag]
		switch {
		case k == nil:
		case at < k.retryAt:
			return false
		case c.isMisrouted(k):
			c.withdraw(k)
		default:
			c.send(k)
		}
		return true
	})
	c.refuseHeldBack(at)
	c.unsent.trim(c.calls)
	c.sweeping = false
	if len(c.calls) > 0 {
		c.client.gathering.Store(false) // its Flush may never come
		c.dispatch()
		c.watchLinks(at)
		c.keepSweeping()
	}
}

// excuse says why a call got no answer in time.
func (c *cell) excuse(k *call) error {
	switch {
	case c.link == nil:
		return c.unreachable()
	case k.refusal != nil:
		return k.refusal
	}
	return errSilence
}

func (c *cell) unreachable() error {
	if c.dialError == nil {
		return fmt.Errorf("%w in %s", ErrUnreachable, c.gateways.cell)
	}
	return fmt.Errorf("%w in %s (%v)", ErrUnreachable, c.gateways.cell, c.dialError)
}
