package attack

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// Attack is one way for a user to make a cell work hard.
type Attack struct {
	Name, What string
	// prepare builds what the attack needs. The user's directory has a file "f" already.
	prepare func(u *user) shot
	// lands is an answer that the attack gets only if it works as it is meant to.
	lands meta.Code

	transport transport
	// connections go to each gateway, and each keeps depth requests unanswered. They are 1 and usualDepth unless set.
	connections, depth int
	// If burst is set, a connection sends so many requests and then pauses.
	burst int
	pause time.Duration
	// inSession gives each connection a session, with a handle on "f".
	inSession bool
}

// shot returns an attack's request of some number, from 1.
type shot func(from *source, i uint64) meta.Request

func always(request meta.Request) shot { return func(*source, uint64) meta.Request { return request } }

func inTurn(requests ...meta.Request) shot {
	return func(_ *source, i uint64) meta.Request { return requests[i%uint64(len(requests))] }
}

func exchange(at uint64, path, toPath string) meta.Request {
	return meta.Request{Op: meta.OpRename, Flags: meta.Exchange, At: at, Path: path, ToAt: at, ToPath: toPath}
}

func touch(at uint64, path string) meta.Request {
	return meta.Request{Op: meta.OpSetAttr, At: at, Path: path, Set: meta.SetMtimeNow}
}

// Named returns the attacks of some names, or all of them. Those that fill tables come last.
func Named(names ...string) ([]Attack, error) {
	all := slices.Concat(plain, paths, bulk, tables)
	for i := range all {
		if all[i].depth == 0 {
			all[i].depth = usualDepth
		}
	}
	if len(names) == 0 {
		return all, nil
	}
	var chosen []Attack
	for _, name := range names {
		i := slices.IndexFunc(all, func(a Attack) bool { return a.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no attack called %q", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

var plain = []Attack{
	{Name: "none", What: "ten reads a second, to show how far the calm itself varies", prepare: stats, burst: 1, pause: 300 * time.Millisecond},
	{Name: "stats", What: "plain reads, beyond the name's quota of calls", prepare: stats, depth: 32768},
	{Name: "creates", What: "plain writes, beyond that quota", prepare: creates, depth: 32768},
	{Name: "keepalives", What: "requests that are shed last", inSession: true, prepare: func(*user) shot {
		return func(from *source, _ uint64) meta.Request {
			return meta.Request{Op: meta.OpKeepAlive, Session: from.session}
		}
	}},
	{Name: "bursts", What: "4,096 writes at once, five times a second", prepare: creates, burst: 4096, pause: 200 * time.Millisecond},
	{Name: "junk", What: "requests that the gateway refuses", lands: meta.Invalid, depth: 32768, prepare: func(*user) shot {
		return always(meta.Request{Op: meta.OpGetXattr})
	}},
	{Name: "connections", What: "reads on a thousand connections to each gateway", prepare: stats, connections: 1000, depth: 16},
	{Name: "handshakes", What: "a new connection for each read", prepare: stats, transport: handshakes, connections: 64, depth: 1},
	{Name: "grpc-stream", What: "writes through gRPC's pipeline", prepare: creates, transport: stream, connections: 8},
	{Name: "grpc-calls", What: "typed gRPC calls, beyond the name's quota of them", prepare: stats, transport: typed, connections: 4, depth: 600},
	{Name: "status", What: "calls for the cell's status", prepare: stats, transport: status, connections: 4, depth: 100},
}

func stats(u *user) shot { return always(meta.Request{Op: meta.OpStat, At: u.home, Path: "f"}) }

func creates(u *user) shot {
	return func(_ *source, i uint64) meta.Request { return create(u.home, fmt.Sprintf("%x", i*0x9e3779b97f4a7c15)) }
}

var paths = []Attack{
	{Name: "symlink-renames", What: "renames through 40 symlinks of 1,636 steps each", prepare: symlinkRenames, lands: meta.Loop},
	{Name: "symlink-stats", What: "reads through the longest chain of the longest symlinks", prepare: symlinkStats},
	{Name: "light-symlinks", What: "exchanges by two paths that each have the longest light symlink", prepare: lightSymlinks},
	{Name: "deep-paths", What: "exchanges by two paths of 255 steps, which are light", prepare: deepPaths},
	{Name: "deep-events", What: "exchanges under four feeds and 127 names of 255 bytes", prepare: events(127, meta.MaxName)},
	{Name: "light-events", What: "exchanges with the most steps and events that weigh 1", prepare: events(36, 4)},
	{Name: "light-trickle", What: "the same, in steady small bursts", prepare: events(36, 4), burst: 8, pause: 3 * time.Millisecond},
	{Name: "spoiled-plans", What: "exchanges of directories among requests that go through them", prepare: spoiledPlans},
	{Name: "bare-numbers", What: "calls by number, for which a gateway lists 50,000 names", prepare: bareNumbers, depth: 64},
	{Name: "trespass", What: "linking, watching and retaining what it may not", prepare: trespass, lands: meta.NotPermitted},
}

func symlinkRenames(u *user) shot {
	u.mkdir(u.home, "a")
	for i := range 40 {
		u.symlink(fmt.Sprint("l", i), fmt.Sprint(strings.Repeat("a/../", 818), "l", i+1))
	}
	return always(meta.Request{Op: meta.OpRename, At: u.home, Path: "l0/x", ToAt: u.home, ToPath: "l0/y"})
}

func symlinkStats(u *user) shot {
	for i := range meta.HeavySymlinks {
		u.symlink(fmt.Sprint(i), fmt.Sprint(i+1, strings.Repeat("/.", 14), strings.Repeat("/", meta.MaxPath-40)))
	}
	u.mkdir(u.home, fmt.Sprint(meta.HeavySymlinks))
	return always(meta.Request{Op: meta.OpStat, Flags: meta.Follow, At: u.home, Path: "0"})
}

func lightSymlinks(u *user) shot {
	const levels, nameBytes = meta.LightSteps - 2, 100
	name := strings.Repeat("n", nameBytes)
	bottom := u.nest(levels, name)[levels-1]
	u.create(bottom, "x")
	u.create(bottom, "y")
	u.symlink("l", strings.Repeat(name+"/", levels))
	return always(exchange(u.home, "l/x", "l/y"))
}

func deepPaths(u *user) shot {
	const levels = meta.MaxSteps - 3
	bottom := u.nest(levels, "d")[levels-1]
	u.create(bottom, "x")
	u.create(bottom, "y")
	way := strings.Repeat("d/", levels)
	return always(exchange(u.home, way+"x", way+"y"))
}

func events(levels, nameBytes int) func(*user) shot {
	return func(u *user) shot {
		chain := u.nest(levels, strings.Repeat("n", nameBytes))
		bottom := chain[levels-1]
		u.create(bottom, "x")
		u.create(bottom, "y")
		for _, directory := range chain[:meta.MaxFeeds] {
			u.watch(directory)
		}
		return always(exchange(bottom, "x", "y"))
	}
}

func spoiledPlans(u *user) shot {
	files := u.share(50_000)
	for _, side := range []string{"a", "b"} {
		directory := u.mkdir(u.mkdir(u.home, side), "d")
		u.each(files, func(i int) meta.Request { return create(directory, fmt.Sprint(i)) })
	}
	return func(_ *source, i uint64) meta.Request {
		if i%2 == 0 {
			return exchange(u.home, "a", "b")
		}
		return exchange(u.home, fmt.Sprint("a/d/", i*7919%uint64(files)), fmt.Sprint("b/d/", i*104729%uint64(files)))
	}
}

func bareNumbers(u *user) shot {
	files := u.each(u.share(50_000), func(i int) meta.Request {
		request := create(u.home, fmt.Sprintf("n%08d", i))
		request.Prefix = 1
		return request
	})
	return inTurn(meta.Request{Op: meta.OpStat, At: files[len(files)-1]}, meta.Request{Op: meta.OpStat, At: files[0]})
}

func trespass(u *user) shot {
	theirs := u.trial.bystander.files
	return inTurn(
		meta.Request{Op: meta.OpLink, At: theirs, Path: "0", ToAt: u.home, ToPath: "stolen"},
		meta.Request{Op: meta.OpWatch, At: theirs},
		meta.Request{Op: meta.OpRetain, At: u.home, Path: "f", RetainMode: meta.Compliance, Until: 1 << 62},
	)
}

var bulk = []Attack{
	{Name: "pages", What: "the longest listings", prepare: pages, connections: 8},
	{Name: "deletions", What: "listings over 100,000 names that have just been removed", prepare: deletions},
	{Name: "links", What: "changes to a watched file of 65,000 links, and listings of them", prepare: links},
	{Name: "feeds", What: "the longest pages of a feed that is being written", prepare: feeds},
	{Name: "long-replies", What: "plain reads with replies of 4 KB", prepare: longReplies, depth: 16_000},
	{Name: "xattr-reads", What: "reads of an xattr of 64 KiB", prepare: xattrReads, connections: 8},
	{Name: "xattr-writes", What: "files that are given the most and largest xattrs, and removed", prepare: xattrWrites, depth: 64},
	{Name: "full-volume", What: "writes at the limit of a volume's quota", prepare: fullVolume, lands: meta.NoSpace},
}

func pages(u *user) shot {
	u.each(meta.MaxList, func(i int) meta.Request { return create(u.home, fmt.Sprint(i)) })
	return always(meta.Request{Op: meta.OpList, Flags: meta.WithXattrs, At: u.home})
}

func deletions(u *user) shot {
	directory := u.mkdir(u.home, "d")
	files := u.share(100_000)
	u.create(directory, "last")
	u.each(files, func(i int) meta.Request { return create(directory, fmt.Sprint(i)) })
	u.each(files, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, At: directory, Path: fmt.Sprint(i)} })
	return always(meta.Request{Op: meta.OpList, At: directory, Limit: 1})
}

func links(u *user) shot {
	u.each(u.share(meta.MaxLinks-1), func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, At: u.home, Path: "f", ToAt: u.home, ToPath: fmt.Sprint(i)}
	})
	u.watch(u.home)
	return inTurn(touch(u.home, "f"), meta.Request{Op: meta.OpList, At: u.home, Limit: meta.MaxStubs})
}

func feeds(u *user) shot {
	cursor := u.watch(u.home)
	u.each(meta.MaxList, func(int) meta.Request { return touch(u.home, "f") })
	return inTurn(touch(u.home, "f"), meta.Request{Op: meta.OpChanges, Flags: meta.WithDetails, At: u.home, Cursor: cursor})
}

func longReplies(u *user) shot {
	u.symlink("l", strings.Repeat("t", meta.MaxPath))
	return always(meta.Request{Op: meta.OpStat, At: u.home, Path: "l"})
}

var largestValue = strings.Repeat("v", meta.MaxXattrValue)

func xattrReads(u *user) shot {
	u.do(meta.Request{Op: meta.OpSetXattr, At: u.home, Path: "f", Name: "user.large", Value: largestValue})
	return always(meta.Request{Op: meta.OpGetXattr, At: u.home, Path: "f", Name: "user.large"})
}

func xattrWrites(u *user) shot {
	const files, cycle = 4, meta.MaxXattrs + 8
	u.each(files, func(i int) meta.Request { return create(u.home, fmt.Sprint(i)) })
	return func(_ *source, i uint64) meta.Request {
		file := i / cycle
		switch {
		case i%cycle == 0:
			return meta.Request{Op: meta.OpUnlink, At: u.home, Path: fmt.Sprint((file + 2) % files)}
		case i%(cycle/8) == 0: // several times, since any may be refused
			return create(u.home, fmt.Sprint((file+1)%files))
		}
		return meta.Request{Op: meta.OpSetXattr, At: u.home, Path: fmt.Sprint(file % files), Name: fmt.Sprint("user.", i%cycle), Value: largestValue}
	}
}

func fullVolume(u *user) shot {
	u.doThrough(u.trial.admin, meta.Request{Op: meta.OpSetQuota, At: u.home, Files: 4})
	return func(_ *source, i uint64) meta.Request {
		if i%3 == 0 {
			return meta.Request{Op: meta.OpUnlink, At: u.home, Path: fmt.Sprint(i / 3 % 16)}
		}
		return create(u.home, fmt.Sprint(i%16))
	}
}

var tables = []Attack{
	{Name: "locks", What: "locks on a file that has the most", prepare: locks, inSession: true, lands: meta.NoSpace},
	{Name: "expiries", What: "leases of 10 ms", inSession: true, prepare: func(u *user) shot {
		return always(meta.Request{Op: meta.OpAcquire, At: u.home, Path: "f", LeaseMode: meta.Shared, TTL: 10})
	}},
	{Name: "watches", What: "more watches than a name may have", prepare: watches, lands: meta.NoSpace},
	{Name: "handles", What: "handles with shared leases on one file, without end", inSession: true, prepare: func(u *user) shot {
		return always(meta.Request{Op: meta.OpOpen, At: u.home, Path: "f", Access: meta.Read, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis})
	}},
	{Name: "sessions", What: "sessions of an hour, without end", prepare: func(*user) shot {
		return always(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis})
	}},
	{Name: "retry-records", What: "retry records of 4 KB in every slot of many sessions", prepare: retryRecords},
}

func locks(u *user) shot {
	session := u.openSession()
	handle := u.do(meta.Request{Op: meta.OpOpen, Session: session, At: u.home, Path: "f", Access: meta.Write}).Handle
	lock := func(handle, start uint64) meta.Request {
		return meta.Request{Op: meta.OpAcquire, Handle: handle, Space: meta.Fcntl, LeaseMode: meta.Exclusive, Start: start, Length: 1, TTL: meta.MaxTTLMillis}
	}
	u.each(meta.MaxLocks-1, func(i int) meta.Request {
		request := lock(handle, uint64(i))
		request.Session = session
		request.ID = uint64(i + 1)
		return request
	})
	return func(from *source, i uint64) meta.Request { return lock(from.handle, meta.MaxLocks+i) }
}

func watches(u *user) shot {
	directories := u.each(2*meta.ShareWatches, func(i int) meta.Request {
		return meta.Request{Op: meta.OpMkdir, At: u.home, Path: fmt.Sprint(i), Mode: 0o755}
	})
	return func(_ *source, i uint64) meta.Request {
		directory := directories[i/4%uint64(len(directories))]
		switch i % 16 {
		case 0:
			return meta.Request{Op: meta.OpUnwatch, At: directory}
		case 1, 5, 9, 13:
			return meta.Request{Op: meta.OpWatch, At: directory}
		}
		return touch(directory, "")
	}
}

func retryRecords(u *user) shot {
	u.symlink("l", strings.Repeat("t", meta.MaxPath))
	sessions := make([]uint64, 16)
	for i := range sessions {
		sessions[i] = u.openSession()
	}
	return func(_ *source, i uint64) meta.Request {
		request := touch(u.home, "l")
		request.Session = sessions[i%uint64(len(sessions))]
		request.ID = i/uint64(len(sessions)) + 1
		return request
	}
}
