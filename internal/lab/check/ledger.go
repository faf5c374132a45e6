package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"ledgerline/meta"
)

// replayLag is how many deposits later one is sent again: a few seconds, so
// that the retry may meet another leader and other executors.
const replayLag = 100

// deposit is the creation of a file that nothing else touches, with every
// answer that its one request ID got.
type deposit struct {
	request meta.Request
	answers []answer
}

// acknowledged returns the inode that the deposit was told it had made, or 0.
func (d *deposit) acknowledged() uint64 {
	if i := slices.IndexFunc(d.answers, func(a answer) bool { return a.err == nil }); i >= 0 {
		return d.answers[i].reply.Attr.Inode
	}
	return 0
}

// refused reports whether every attempt was told that it had not run.
func (d *deposit) refused() bool {
	return !slices.ContainsFunc(d.answers, func(a answer) bool { return a.err == nil || a.is(meta.OutcomeUnknown) })
}

// depositor returns the step of one client's deposits. It sends some through
// two gateways at once, reads each through another, and repeats old ones.
func (c *Checker) depositor(i int) func(*rand.Rand) {
	var mine []*deposit
	here, elsewhere := c.clients[i], c.clients[(i+1)%clients]
	return func(random *rand.Rand) {
		// The session's first request, which the library numbered, had the ID RetrySlots.
		id := uint64(meta.RetrySlots + len(mine) + 1)
		d := &deposit{request: meta.Request{
			Op: meta.OpCreate, Session: c.sessions[clients+i].ID(), ID: id,
			Path: fmt.Sprintf("%s/ledger/%016x", c.root, random.Uint64()), Mode: fileMode, Size: id,
		}}
		mine = append(mine, d)
		c.count(func(*Report) { c.ledger = append(c.ledger, d) })
		if random.IntN(4) == 0 {
			c.attempt(d, here, elsewhere)
		} else {
			c.attempt(d, here)
		}
		if inode := d.acknowledged(); inode != 0 {
			read := c.send(elsewhere, meta.Request{Op: meta.OpStat, Path: d.request.Path})
			if read.voted() && (read.err != nil || !d.made(&read.reply.Attr)) {
				c.violate(fmt.Sprintf("P3: %s was acknowledged as inode %d, and then read as %s", d.request.Path, inode, showAnswer(meta.OpStat, read)))
			}
		}
		if len(mine) > replayLag {
			// A refused deposit is left alone, to be missed at the end.
			if old := mine[len(mine)-1-replayLag]; !old.refused() && (old.acknowledged() == 0 || random.IntN(4) == 0) {
				c.attempt(old, elsewhere)
			}
		}
	}
}

func (c *Checker) attempt(d *deposit, via ...sender) {
	var group sync.WaitGroup
	answers := make([]answer, len(via))
	for i := range via {
		group.Go(func() { answers[i] = c.send(via[i], d.request) })
	}
	group.Wait()
	if d.answers = append(d.answers, answers...); len(d.answers) > 1 {
		c.count(func(r *Report) { r.Retried++ })
	}
}

// made reports whether an inode is as the deposit made it, and untouched since.
func (d *deposit) made(a *meta.Attr) bool {
	inode := d.acknowledged()
	return (inode == 0 || a.Inode == inode) && a.Version == a.Inode && a.Size == d.request.Size && a.Mode == d.request.Mode
}

// judgeLedger compares the deposits' answers with the tree at the end.
func judgeLedger(ledger []*deposit, final tree) (violations []string) {
	for _, d := range ledger {
		if problem := d.judge(final); problem != "" {
			violations = append(violations, fmt.Sprintf("%s: %s, first sent at %v", problem, d.request.Path, d.answers[0].sent))
		}
	}
	return violations
}

func (d *deposit) judge(final tree) string {
	for _, a := range d.answers {
		switch {
		case a.is(meta.Exists), a.err == nil && a.reply.Attr.Inode != d.acknowledged():
			return "a retry ran a second time"
		case a.err == nil && !d.made(&a.reply.Attr):
			return "P2: a creation was answered " + showAttr(&a.reply.Attr)
		case a.is(meta.StaleRequest) && a.received-d.answers[0].sent >= meta.RetryKeepMillis*1e6:
		case a.voted() && a.err != nil:
			return fmt.Sprintf("a creation was answered %v", a.err)
		}
	}
	i, present := final.search(d.request.Path)
	switch {
	case !present && d.acknowledged() != 0:
		return "P1: an acknowledged write is lost"
	case present && d.refused():
		return "a refused write took effect"
	case present && !d.made(&final[i].Attr):
		return fmt.Sprintf("P1: a write has become inode %d %s", final[i].Inode, showAttr(&final[i].Attr))
	}
	return ""
}
