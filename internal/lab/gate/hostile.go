package gate

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// The parts of the gate that make trees of their own, and compare processor time.

var operator = meta.Caller{Name: "operator", Admin: true}

func as(caller meta.Caller, request meta.Request) meta.Call {
	return meta.Call{Caller: caller, Request: request}
}

func (g *gate) freshName() string { return fmt.Sprint("extra-", g.Round) }

func randomName(length int) string {
	var name strings.Builder
	for name.Len() < length {
		name.WriteString(rand.Text())
	}
	return name.String()[:length]
}

// each returns one request of the depositor's for each path.
func each(op meta.Op, paths ...string) (calls []meta.Call) {
	for _, p := range paths {
		calls = append(calls, as(depositor, meta.Request{Op: op, Path: p, Mode: 0o755}))
	}
	return calls
}

func (g *gate) freshDirectory() string {
	name := g.freshName()
	g.expect(meta.OK, each(meta.OpMkdir, name)...)
	return name
}

// nest returns a chain of new directories beneath one, from the highest down.
func nest(top string, levels, nameLength int) (chain []string) {
	for range levels {
		top = path.Join(top, randomName(nameLength))
		chain = append(chain, top)
	}
	return chain
}

// cost is the median of several turns, since the store's background work falls into some.
func cost(turns int, work func(turn int)) time.Duration {
	costs := make([]time.Duration, turns)
	for turn := range turns {
		before := processorTime()
		work(turn)
		costs[turn] = processorTime() - before
	}
	slices.Sort(costs)
	return costs[turns/2]
}

func (g *gate) depth() {
	shallow := g.statCost(4)
	deep := g.statCost(25)
	g.figure("a stat 25 deep, against one 4 deep", deep/shallow, 2, "%.2f µs against %.2f, everything cached", deep, shallow)
}

// statCost gives each directory ancestors of its own, so that no few prefixes cover the tree.
func (g *gate) statCost(depth int) (microseconds float64) {
	top := g.freshDirectory()
	var directories, files []string
	for range 2000 {
		chain := nest(top, depth-1, 16)
		directories = append(directories, chain...)
		for range 10 {
			files = append(files, path.Join(chain[len(chain)-1], randomName(16)))
		}
	}
	g.expect(meta.OK, each(meta.OpMkdir, directories...)...)
	g.expect(meta.OK, each(meta.OpCreate, files...)...)
	g.flush()
	mathrand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	stats := each(meta.OpStat, files...)
	spent := cost(7, func(int) { g.expect(meta.OK, stats...) })
	return float64(spent.Microseconds()) / float64(len(stats))
}

func (g *gate) chosenKeys() {
	const count, length = 30_000, 200
	shared := randomName(length - 8)
	namesCost := func(name func(i int) string) time.Duration {
		return cost(3, func(int) {
			top := g.freshDirectory()
			paths := make([]string, count)
			for i := range paths {
				paths[i] = top + "/" + name(i)
			}
			g.expect(meta.OK, each(meta.OpCreate, paths...)...)
			g.flush()
			g.expect(meta.OK, each(meta.OpStat, paths...)...)
			g.expect(meta.OK, each(meta.OpUnlink, paths...)...)
		})
	}
	random := make([]string, count)
	for i := range random {
		random[i] = randomName(length)
	}
	usual := namesCost(func(i int) string { return random[i] })
	for _, chosen := range []struct {
		what string
		name func(i int) string
	}{
		{"differ only at the end", func(i int) string { return shared + random[i][:8] }},
		{"differ only in the middle", func(i int) string { return shared[:96] + random[i][:8] + shared[96:] }},
		{"differ only at the start", func(i int) string { return random[i][:8] + shared }},
		{"count downwards", func(i int) string { return fmt.Sprintf("%s%08d", shared, count-i) }},
	} {
		spent := namesCost(chosen.name)
		g.figure("names that "+chosen.what+", against random", spent.Seconds()/usual.Seconds(), 2, "")
	}
}

// worstTurns is how often each of the worst requests is made.
const worstTurns = 9

func (g *gate) worstRequests() {
	g.worstPaths()
	g.worstPages()
	g.worstXattrs()
	g.worstSession()
	g.worstLight()
}

func (g *gate) worst(what string, request func(turn int) meta.Request) {
	g.flush()
	spent := cost(worstTurns, func(turn int) {
		call := as(depositor, request(turn))
		call.Flags |= meta.Heavy
		g.expect(meta.OK, call)
	})
	g.figure(what+", ms", spent.Seconds()*1000, 2, "")
}

func (g *gate) worstPaths() {
	var ends [2]meta.Request
	for i := range ends {
		chain := nest(g.freshDirectory(), meta.MaxSteps-2, meta.MaxPath/meta.MaxSteps-2)
		g.expect(meta.OK, each(meta.OpMkdir, chain...)...)
		ends[i].Path = chain[len(chain)-1] + "/f"
		g.expect(meta.OK, each(meta.OpCreate, ends[i].Path)...)
		for _, watched := range chain[:meta.MaxFeeds] {
			watch := meta.Request{Op: meta.OpWatch, Path: watched}
			g.expect(meta.OK, as(depositor, watch), as(operator, watch))
			defer g.expect(meta.OK, as(operator, meta.Request{Op: meta.OpUnwatch, Flags: meta.Override, Path: watched}))
		}
	}
	g.worst("an exchange at the greatest depth, under every feed", func(int) meta.Request {
		return meta.Request{Op: meta.OpRename, Flags: meta.Exchange, Path: ends[0].Path, ToPath: ends[1].Path}
	})

	top := g.freshDirectory()
	for i := range meta.HeavySymlinks {
		target := strings.Repeat("/", meta.MaxPath-8)
		link := meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint(top, "/", i), Value: fmt.Sprint(i+1, target)}
		g.expect(meta.OK, as(depositor, link))
	}
	g.expect(meta.OK, each(meta.OpMkdir, fmt.Sprint(top, "/", meta.HeavySymlinks))...)
	g.worst("a stat through the longest chain of symlinks", func(int) meta.Request {
		return meta.Request{Op: meta.OpStat, Flags: meta.Follow, Path: top + "/0"}
	})
}

func (g *gate) worstPages() {
	plain := g.freshDirectory()
	stubs := g.freshDirectory()
	for i := range meta.MaxList {
		file := fmt.Sprint(plain, "/", i)
		g.expect(meta.OK, each(meta.OpCreate, file)...)
		if i < meta.MaxStubs {
			g.expect(meta.OK, as(depositor, meta.Request{Op: meta.OpLink, Path: file, ToPath: fmt.Sprint(stubs, "/", i)}))
		}
	}
	g.worst("the longest page, with the most stubs", func(int) meta.Request {
		return meta.Request{Op: meta.OpList, Flags: meta.WithXattrs, Path: plain}
	})
}

func (g *gate) worstXattrs() {
	top := g.freshDirectory()
	value := randomName(meta.MaxXattrValue)
	file := func(turn int) string { return fmt.Sprint(top, "/", turn) }
	for turn := range worstTurns {
		g.expect(meta.OK, each(meta.OpCreate, file(turn))...)
		for range meta.MaxXattrs {
			g.expect(meta.OK, as(depositor, meta.Request{Op: meta.OpSetXattr, Path: file(turn), Name: randomName(meta.MaxName), Value: value}))
		}
	}
	g.worst("listing the most and largest xattrs", func(turn int) meta.Request { return meta.Request{Op: meta.OpListXattr, Path: file(turn)} })
	g.worst("unlinking the file that has them", func(turn int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: file(turn)} })
}

func (g *gate) worstSession() {
	file := g.freshDirectory() + "/f"
	g.expect(meta.OK, each(meta.OpCreate, file)...)
	session := g.expect(meta.OK, as(depositor, meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis})).Session
	var lastID uint64
	inSession := func(request meta.Request) meta.Request {
		lastID++
		request.Session = session
		request.ID = lastID
		request.TTL = meta.MaxTTLMillis
		return request
	}
	var opens []meta.Call
	for range meta.ShareHandles {
		opens = append(opens, as(depositor, inSession(meta.Request{Op: meta.OpOpen, Path: file, Access: meta.Read | meta.Write, LeaseMode: meta.Shared})))
	}
	handle := g.expect(meta.OK, opens...).Handle
	lock := func(start int) meta.Request {
		return inSession(meta.Request{Op: meta.OpAcquire, Handle: handle, Space: meta.Fcntl, LeaseMode: meta.Exclusive, Start: uint64(start), Length: 1})
	}
	for start := worstTurns; start < meta.MaxLocks; start++ {
		g.expect(meta.OK, as(depositor, lock(start)))
	}
	g.worst("a lock on a file with the most locks, and many leases", lock)

	g.flush()
	ending := cost(1, func(int) { g.expect(meta.OK, as(depositor, meta.Request{Op: meta.OpCloseSession, Session: session})) })
	g.figure("ending the session that has them, ms", ending.Seconds()*1000, 2, "")
	purge := cost(worstTurns, func(int) { g.execute(nil, true) })
	g.figure("a purge after that, ms", purge.Seconds()*1000, 2, "")
}

// mostPerWeight is the processor time, in microseconds, that a light request may take for each unit of its weight.
const mostPerWeight = 50

// light measures a request of which a user can send many at once.
func (g *gate) light(what string, request meta.Request) {
	const count = 64
	calls := slices.Repeat([]meta.Call{as(depositor, request)}, count)
	spent := cost(worstTurns, func(int) { g.expect(meta.OK, calls...) })
	each := spent.Seconds() * 1e6 / count
	g.figure(what+", µs a weight", each/float64(request.Weight()), mostPerWeight, "%.1f µs in all", each)
}

func (g *gate) worstLight() {
	chain := nest(g.freshDirectory(), meta.LightSteps-4, 4)
	g.expect(meta.OK, each(meta.OpMkdir, chain...)...)
	last := chain[len(chain)-1]
	g.expect(meta.OK, each(meta.OpCreate, last+"/x", last+"/y")...)
	bottom := g.expect(meta.OK, each(meta.OpStat, last)...).Attr.Inode
	for _, watched := range chain[:meta.MaxFeeds] {
		g.expect(meta.OK, each(meta.OpWatch, watched)...)
		defer g.expect(meta.OK, each(meta.OpUnwatch, watched)...)
	}
	g.light("an exchange with 16 events", meta.Request{Op: meta.OpRename, Flags: meta.Exchange, At: bottom, Path: "x", ToAt: bottom, ToPath: "y"})

	top := g.freshDirectory()
	paths := make([]string, 100_000)
	for i := range paths {
		paths[i] = fmt.Sprint(top, "/", i)
	}
	g.expect(meta.OK, each(meta.OpCreate, append(paths, top+"/last")...)...)
	g.flush()
	g.expect(meta.OK, each(meta.OpUnlink, paths...)...)
	list := meta.Request{Op: meta.OpList, Path: top, Limit: 1}
	g.light("a listing over 100,000 fresh deletions", list)
	g.flush()
	g.light("a listing over 100,000 stored deletions", list)
}
