package varianttest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

const pagingNames = 4000

// testPaging lists a large directory in pages while everything that a page
// shows is changing: its names, and its inodes, some of them through links,
// handles and subdirectories that do not touch the directory at all. The same
// few pages are read in every round, so that a cached one would be served.
func testPaging(t *testing.T, v Variant) {
	r := newRig(t, v)
	p := &pager{generator: newGenerator(r, rand.New(rand.NewPCG(1, 1)), &profile{oddNameEvery: 25})}
	p.fill()
	for round := range 500 {
		r.wait(time.Millisecond)
		var calls []meta.Call
		for range pick(p.generator, 0, 1, 2, 6) {
			calls = append(calls, p.change(round))
		}
		s := r.round(append(calls, p.lists()...)...)
		for i := range s.round.Writes {
			reply := r.decode(s.results.Reply(i))
			if reply.Handle != 0 {
				remember(&p.handles, reply.Handle, 20)
			}
		}
		page := r.decode(s.answers[0])
		p.after = page.Page.Last
		if !page.More {
			p.after = ""
			p.passes++
		}
		r.hosts[0].bustle()
	}
	if p.passes < 3 {
		t.Errorf("only %d passes over the directory", p.passes)
	}
	p.drain()
	r.finish()
}

type pager struct {
	*generator
	session, lastID uint64
	handles         []uint64
	after           string // where the listing of the whole directory has got to
	passes          int
}

func pagingName(i int) string { return fmt.Sprintf("%04d%s", i, strings.Repeat("-", i%37)) }

func (p *pager) fill() {
	p.session = p.rig.expect(meta.OK, root, meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
	p.rig.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "big", Mode: 0o777})
	p.rig.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "side", Mode: 0o777})
	order := p.Perm(pagingNames)
	p.rig.repeat(meta.OK, root, pagingNames*3/4, func(i int) meta.Request {
		return meta.Request{Op: pick(p.generator, meta.OpCreate, meta.OpCreate, meta.OpMkdir), Path: "big/" + pagingName(order[i]), Digest: meta.Digest{byte(i)}}
	})
}

// index favours the start and the end of the directory, where the hot pages are.
func (p *pager) index() int {
	return pick(p.generator, p.IntN(30), p.IntN(30), p.IntN(200), pagingNames-1-p.IntN(30), p.IntN(pagingNames))
}

func (p *pager) change(round int) meta.Call {
	big := func() string { return "big/" + pagingName(p.index()) }
	side := fmt.Sprint("side/", p.IntN(8))
	request := pick(p.generator,
		meta.Request{Op: meta.OpCreate, Path: big()},
		meta.Request{Op: meta.OpMkdir, Path: big()},
		meta.Request{Op: meta.OpUnlink, Path: pick(p.generator, big(), side)},
		meta.Request{Op: meta.OpRmdir, Path: big()},
		meta.Request{Op: meta.OpRename, Path: pick(p.generator, big(), side), ToPath: big(), Flags: pick(p.generator, 0, meta.Exchange)},
		meta.Request{Op: meta.OpRename, Path: pick(p.generator, big(), side), ToPath: fmt.Sprint("side/", p.IntN(8))},
		meta.Request{Op: meta.OpLink, Path: big(), ToPath: side},
		meta.Request{Op: meta.OpLink, Path: pick(p.generator, big(), side), ToPath: big()},
		meta.Request{Op: meta.OpSetAttr, Path: pick(p.generator, big(), side), Set: meta.SetSize, Size: uint64(round)},
		meta.Request{Op: meta.OpSetAttr, Path: side, Handle: pick(p.generator, p.handles...), Set: meta.SetMtimeNow},
		meta.Request{Op: meta.OpSetXattr, Path: pick(p.generator, big(), side), Name: p.name()},
		meta.Request{Op: pick(p.generator, meta.OpCreate, meta.OpUnlink), Path: big() + "/inner"},
		meta.Request{Op: pick(p.generator, meta.OpWatch, meta.OpUnwatch), Path: big()},
		meta.Request{Op: meta.OpOpen, Path: big()},
	)
	p.lastID++
	request.Session = p.session
	request.ID = p.lastID
	return meta.Call{Caller: root, Request: request}
}

func (p *pager) lists() (calls []meta.Call) {
	list := func(after string, limit uint32) {
		calls = append(calls, meta.Call{Caller: alice, Request: meta.Request{Op: meta.OpList, Path: "big", Name: after, Limit: limit, Flags: pick(p.generator, 0, meta.WithXattrs)}})
	}
	list(p.after, pick[uint32](p.generator, 100, 100, 100, 100, 7, 0))
	list("", 100)
	list("", 100)
	list("", 10)
	list(pagingName(pagingNames-20), 100)
	list(pagingName(p.index()), 1+p.Uint32N(150))
	return calls
}

// drain moves nearly every entry out, so that a listing must pass over
// thousands of deletions, first in the machine and then in the store.
func (p *pager) drain() {
	var calls []meta.Call
	for i := range pagingNames - 10 {
		calls = append(calls, meta.Call{Caller: root, Request: meta.Request{Op: meta.OpRename, Path: "big/" + pagingName(i), ToPath: "side/" + pagingName(i)}})
	}
	p.rig.restart()
	p.rig.round(append(calls, p.lists()...)...)
	p.rig.restart()
	p.rig.round(p.lists()...)
}
