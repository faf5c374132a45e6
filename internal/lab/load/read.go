package load

import (
	"errors"
	"fmt"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

const (
	pageLimit = 100
	// One lookup in freshEvery goes to the latest name that was made or left:
	// that is where a stale read would show.
	freshEvery = 50
)

func (p *pacer) stat(c *call) bool {
	s, ok := subject{}, false
	if id := p.lastMade.Load(); id != 0 && p.random.IntN(freshEvery) == 0 {
		s, ok = p.ns.claim(fileID(id), c.sent(), anyFile)
	}
	if !ok {
		if s, ok = p.drawFile(c, anyFile); !ok {
			return false
		}
	}
	c.about(meta.OpStat, s)
	c.check = func(c *call, reply *meta.Reply) error { return c.ns.checkAttr(c.subject, &reply.Attr) }
	return true
}

func (p *pacer) statMissing(c *call) bool {
	at := place{p.drawDir(c), naming.Make(naming.Missing, p.random.Uint32(), 0)}
	if p.random.IntN(freshEvery) == 0 {
		if left := p.lastLeft.Swap(nil); left != nil {
			at = *left
		}
	}
	c.request = meta.Request{Op: meta.OpStat, Path: c.path(at)}
	c.expected = meta.NotFound
	c.check = func(*call, *meta.Reply) error { return errors.New("found a name that was removed, or never created") }
	c.excuse = func(c *call, code meta.Code) error {
		if code != meta.NotFound {
			return unexpected(code)
		}
		return nil
	}
	return true
}

// list reads a page of a drawn file's directory: the first, or the one that
// begins about at that file.
func (p *pacer) list(c *call) bool {
	s, ok := p.drawFile(c, anyFile)
	if !ok {
		return false
	}
	c.subject = s
	c.within(meta.OpList, c.dirPath(s.dir), s.dir)
	c.request.Limit = pageLimit
	if p.ns.dir(s.dir).entries.Load() > pageLimit && p.random.IntN(2) == 0 {
		text := p.ns.Spell(s.name)
		c.request.Name = text[:len(text)-1]
	}
	c.check = (*call).checkListing
	return true
}

func (c *call) checkListing(reply *meta.Reply) error {
	s := c.subject
	drawn := c.ns.Spell(s.name)
	found, err := c.ns.checkPage(s.dir, &c.request, reply, s.sent, drawn)
	if err != nil {
		return err
	}
	if reply.More && reply.Page.Len < pageLimit && c.ns.countLinked(reply) < meta.MaxStubs {
		return fmt.Errorf("stops after %d entries", reply.Page.Len)
	}
	if c.request.Name == "" {
		if err := c.ns.checkCount(s.dir, reply.Page.Len, reply.More, s.sent); err != nil {
			return err
		}
	}
	liesBeyond := found == "" && reply.More
	if found != drawn && !liesBeyond && c.ns.checkFailure(s, meta.NotFound) != nil {
		return fmt.Errorf("skips %q", drawn)
	}
	return nil
}

// getXattr reads the attribute of the drawn file, or else of its nearest
// neighbour that was given one by the fill.
func (p *pacer) getXattr(c *call) bool {
	for spot, hot := range p.candidates(c, true) {
		s, ok := p.claimSpot(c, spot, hot, p.ns.hasXattr)
		if !ok {
			s, ok = p.claimSpot(c, spot-spot%naming.XattrEvery, hot, p.ns.hasXattr)
		}
		if ok {
			c.about(meta.OpGetXattr, s)
			c.request.Name = naming.XattrName
			c.check = func(c *call, reply *meta.Reply) error { return c.ns.checkXattr(c.subject, reply.Value) }
			return true
		}
	}
	return false
}
