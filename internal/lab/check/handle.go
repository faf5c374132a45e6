package check

import (
	"fmt"
	"math/rand/v2"

	"ledgerline/meta"
)

// keptHandles is how many stay open to the end. The first ones do, so that they
// outlive every executor that is replaced during the run.
const keptHandles = 256

// handle is one that the first session holds.
type handle struct{ id, inode uint64 }

// openHandle makes a file, opens it and removes its name, after which only the
// handle keeps it. It draws a nonce too.
func (c *Checker) openHandle(random *rand.Rand) {
	session, file := c.sessions[0], fmt.Sprintf("%s/opened/%016x", c.root, random.Uint64())
	if nonce := c.send(session, meta.Request{Op: meta.OpNonce}); c.expect("Nonce", nonce) {
		c.draw(fmt.Sprintf("nonce %x", nonce.reply.Value))
	}
	if !c.expect("Create "+file, c.send(session, meta.Request{Op: meta.OpCreate, Path: file, Mode: fileMode})) {
		return
	}
	opened := c.send(session, meta.Request{Op: meta.OpOpen, Path: file, Access: meta.Read})
	if !c.expect("Open "+file, opened) {
		return
	}
	h := handle{opened.reply.Handle, opened.reply.Attr.Inode}
	c.draw(fmt.Sprintf("handle %016x", h.id))
	c.count(func(r *Report) { r.Handles++ })
	c.expect("Unlink "+file, c.send(session, meta.Request{Op: meta.OpUnlink, Path: file}))
	c.judgeHandle(h, c.send(session, meta.Request{Op: meta.OpStat, Handle: h.id}))
	if len(c.handles) < keptHandles {
		c.handles = append(c.handles, h)
		return
	}
	c.expect("Close", c.send(session, meta.Request{Op: meta.OpClose, Handle: h.id}))
}

func (c *Checker) draw(value string) {
	if c.drawn[value] {
		c.violate(value + " was given out twice")
	}
	c.drawn[value] = true
}

func (c *Checker) judgeHandle(h handle, stat answer) {
	if stat.voted() && (stat.err != nil || stat.reply.Attr.Inode != h.inode) {
		c.violate(fmt.Sprintf("handle %016x no longer leads to inode %d: %s", h.id, h.inode, showAnswer(meta.OpStat, stat)))
	}
}

func (c *Checker) checkHandles() error {
	for _, h := range c.handles {
		stat := c.insist(c.sessions[0], meta.Request{Op: meta.OpStat, Handle: h.id})
		if c.judgeHandle(h, stat); !stat.voted() {
			return stat.err
		}
	}
	return nil
}
