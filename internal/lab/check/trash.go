package check

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ledgerline/meta"
)

// discardEvery keeps the final check short, which asks about each removal again.
const discardEvery = 500 * time.Millisecond

// discard is the removal of a file that nothing else touches.
type discard struct {
	name string
	file meta.Attr
	// before are the gauges from before it was sent.
	before  *meta.Gauges
	removal answer
}

// WatchTrash adds removals to the work, and demands one record of each for the period.
// Nobody may drop trash or shorten the period from then on.
func (c *Checker) WatchTrash() { c.work(c.discard) }

func (c *Checker) discard(random *rand.Rand) {
	sleep(c.stopping, discardEvery)
	i := random.IntN(clients)
	usage := c.send(c.clients[i], c.gauges())
	if usage.err != nil || usage.reply.Gauges == nil {
		return
	}
	d := discard{name: fmt.Sprintf("discarded-%016x", random.Uint64()), before: usage.reply.Gauges}
	path := c.root + "/" + d.name
	made := c.send(c.sessions[i], meta.Request{Op: meta.OpCreate, Path: path, Mode: fileMode, Size: random.Uint64N(1000), Value: d.name})
	if !c.expect("a creation", made) {
		return
	}
	d.file = made.reply.Attr
	d.removal = c.send(c.sessions[i], meta.Request{Op: meta.OpUnlink, Path: path})
	c.expect("a removal", d.removal)
	c.count(func(*Report) { c.discards = append(c.discards, d) })
	_ = c.lookFor(d, c.clients[(i+1)%clients], c.send) // the final check insists
}

func (c *Checker) gauges() meta.Request {
	return meta.Request{Op: meta.OpUsage, Path: c.root, Flags: meta.WithDetails}
}

func (c *Checker) lookFor(d discard, via sender, send func(sender, meta.Request) answer) error {
	found := send(via, meta.Request{Op: meta.OpTrash, At: d.file.Parent, Name: d.name, Cursor: d.keptUntil(), Limit: 2})
	if found.err != nil {
		return found.err
	}
	after := send(via, c.gauges())
	if after.err != nil {
		return after.err
	}
	problem := d.judge(found.reply, after.reply.Gauges.LeaseTime)
	if problem != "" {
		c.violate(fmt.Sprintf("%s: %s, sent at %v", problem, d.name, d.removal.sent))
	}
	return nil
}

// keptUntil is the earliest deadline that its record may have.
func (d discard) keptUntil() uint64 {
	return d.before.LeaseTime + uint64(d.before.Period().Milliseconds())
}

func (d discard) judge(page *meta.Reply, leaseTime uint64) string {
	tookEffect, mayHave := d.removal.err == nil, d.removal.is(meta.OutcomeUnknown)
	switch {
	case len(page.Trash) == 0 && tookEffect && !page.More && leaseTime < d.keptUntil():
		return "a removed file is not kept in the trash for its period"
	case len(page.Trash) == 0:
		return ""
	case len(page.Trash) > 1 || !tookEffect && !mayHave:
		return "the trash has a record of a removal that did not happen"
	}
	kept := &page.Trash[0].Attr
	if kept.Inode != d.file.Inode || kept.Size != d.file.Size || kept.Locator != d.file.Locator || kept.Mtime != d.file.Mtime {
		return "a file in the trash has become " + showAttr(kept)
	}
	return ""
}

func (c *Checker) checkTrash() error {
	for _, d := range c.discards {
		err := c.lookFor(d, c.clients[0], c.insist)
		if err != nil {
			return err
		}
	}
	return nil
}
