package varianttest

import (
	"fmt"
	"strings"

	"ledgerline/meta"
)

// profile is the character of a random run: each presses on one part of the rules.
type profile struct {
	name string
	// weights replace some of usualWeights.
	weights map[meta.Op]int
	setUp   func(*generator)
	// stories are sequences that chance alone would seldom make. One call in storyEvery is followed by one.
	stories    []func(*generator)
	storyEvery int

	longestRound int // in calls
	breadth      int // how many inodes are remembered
	anchorEvery  int // one directory in so many is an anchor
	oddNameEvery int
	// keepsRetries stops time from jumping past the life of the retry records that setUp made.
	keepsRetries bool
}

// usualWeights say how often the generator picks each operation.
var usualWeights = [...]int{
	meta.OpStat: 30, meta.OpReadlink: 6, meta.OpList: 20, meta.OpGetXattr: 10, meta.OpListXattr: 6,
	meta.OpGetLease: 6, meta.OpChanges: 8, meta.OpUsage: 5, meta.OpPlaces: 5, meta.OpMoves: 4,
	meta.OpCreate: 30, meta.OpMkdir: 20, meta.OpMknod: 5, meta.OpSymlink: 10, meta.OpLink: 16,
	meta.OpUnlink: 24, meta.OpRmdir: 14, meta.OpRename: 45, meta.OpSetAttr: 30, meta.OpSetXattr: 16,
	meta.OpRemoveXattr: 6, meta.OpRetain: 8, meta.OpHold: 2, meta.OpUnhold: 8, meta.OpWatch: 3, meta.OpUnwatch: 4,
	meta.OpOpenSession: 2, meta.OpKeepAlive: 5, meta.OpCloseSession: 1, meta.OpOpen: 20, meta.OpClose: 20,
	meta.OpNonce: 2, meta.OpAcquire: 12, meta.OpRenew: 5, meta.OpRelease: 6,
	meta.OpMakeVault: 1, meta.OpSetQuota: 0, meta.OpSetUsage: 0, meta.OpSetShares: 1, meta.OpSetLongestTerm: 1, meta.OpRevoke: 1, meta.OpPin: 4,
	meta.OpTrash: 8, meta.OpTrashXattr: 2, meta.OpDropTrash: 4, meta.OpSetGauge: 1,
	meta.OpCache: 0, meta.OpRenewCache: 0, meta.OpReleaseCache: 0,
}

var profiles = []profile{
	{
		name:    "mixed",
		weights: map[meta.Op]int{meta.OpSetQuota: 3, meta.OpSetUsage: 3},
		setUp:   func(g *generator) { g.mkdirs("a", "b", "ab") },
		stories: []func(*generator){manyXattrs, manyHolds, manyLinks, symlinkChain, orphanTale, lockFight, deposit, swapUnderPaths, heldBeforeVault, trashTale, briefRoom},

		storyEvery: 150, longestRound: 100, breadth: 200, anchorEvery: 8, oddNameEvery: 15,
	},
	{
		name:    "conflicts",
		weights: map[meta.Op]int{meta.OpRename: 120, meta.OpMkdir: 40, meta.OpRmdir: 30, meta.OpSymlink: 20, meta.OpRetain: 1, meta.OpHold: 0, meta.OpMakeVault: 0},
		stories: []func(*generator){swapUnderPaths, swapUnderPaths, orphanTale, symlinkChain, trashTale},

		storyEvery: 40, longestRound: 400, breadth: 15, anchorEvery: 4, oddNameEvery: 200,
	},
	{
		name:    "vaults",
		weights: map[meta.Op]int{meta.OpRetain: 16, meta.OpHold: 6, meta.OpUnhold: 24, meta.OpMakeVault: 8, meta.OpCloseSession: 3, meta.OpClose: 30},
		setUp:   makeVaults,
		stories: []func(*generator){deposit, deposit, deposit, failedDeposit, failedDeposit, briefVault, briefHold, orphanTale},

		storyEvery: 25, longestRound: 80, breadth: 60, anchorEvery: 3, oddNameEvery: 4,
	},
	{
		name:    "volumes",
		weights: map[meta.Op]int{meta.OpUsage: 20, meta.OpUnlink: 40, meta.OpSetXattr: 30, meta.OpHold: 0, meta.OpCloseSession: 2},
		setUp:   makeVolumes,
		stories: []func(*generator){tightenLimits, tightenLimits, tightenLimits, briefVolume, orphanTale, trashTale, briefRoom},

		storyEvery: 30, longestRound: 200, breadth: 60, anchorEvery: 2, oddNameEvery: 5,
	},
	{
		name:    "feeds",
		weights: map[meta.Op]int{meta.OpWatch: 25, meta.OpUnwatch: 4, meta.OpChanges: 30, meta.OpLink: 30, meta.OpMakeVault: 0},
		setUp:   makeWatchedChain,
		stories: []func(*generator){watchUpwards, manyLinks, wideFile, longPath, swapUnderPaths},

		storyEvery: 120, longestRound: 60, breadth: 60, anchorEvery: 2, oddNameEvery: 5,
	},
	{
		name:    "deep",
		weights: map[meta.Op]int{meta.OpSymlink: 20, meta.OpRename: 25, meta.OpMakeVault: 1, meta.OpWatch: 1},
		setUp:   makeDeepChain,
		stories: []func(*generator){symlinkChain, sinkAndRaise},

		storyEvery: 100, longestRound: 20, breadth: 30, anchorEvery: 2, oddNameEvery: 100,
	},
	{
		name:    "leases",
		weights: map[meta.Op]int{meta.OpAcquire: 80, meta.OpGetLease: 40, meta.OpOpen: 50, meta.OpRenew: 30, meta.OpRelease: 40, meta.OpOpenSession: 8, meta.OpCloseSession: 4, meta.OpRevoke: 3},
		stories: []func(*generator){lockFight, lockFight, deadLeases, manySessions, orphanTale, greedyReader, forsakenOrphan},

		storyEvery: 80, longestRound: 150, breadth: 12, anchorEvery: 3, oddNameEvery: 50,
	},
	{
		name:    "shares",
		weights: map[meta.Op]int{meta.OpOpenSession: 10, meta.OpCloseSession: 3, meta.OpWatch: 15, meta.OpUnwatch: 10, meta.OpAcquire: 30, meta.OpRelease: 20, meta.OpRevoke: 0, meta.OpSetShares: 0},
		setUp:   useUpShares,
		stories: []func(*generator){briefShares},

		storyEvery: 300, longestRound: 150, breadth: 30, anchorEvery: 3, oddNameEvery: 50, keepsRetries: true,
	},
	cacheProfile,
	depositProfile,
}

// mkdirs makes anchors that anybody may use.
func (g *generator) mkdirs(paths ...string) {
	for _, path := range paths {
		made := g.rig.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o777, Flags: meta.Heavy})
		g.anchors = append(g.anchors, made.Attr.Inode)
	}
}

func makeVaults(g *generator) {
	g.mkdirs("above", "above/none", "above/governance", "compliance", "slow")
	g.rig.round(
		meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMakeVault, Path: "above/none", TTL: 100}},
		meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMakeVault, Path: "above/governance", TTL: 50, RetainMode: meta.Governance, Period: 2}},
		meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMakeVault, Path: "compliance", TTL: 10, RetainMode: meta.Compliance, Period: 1}},
		meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMakeVault, Path: "slow", TTL: 400, RetainMode: meta.Compliance, Period: 1}},
	)
}

func makeVolumes(g *generator) {
	g.mkdirs("one", "two")
	g.rig.expect(meta.OK, root, meta.Request{Op: meta.OpSetQuota, Path: "one", Files: 12})
	g.rig.expect(meta.OK, root, meta.Request{Op: meta.OpSetQuota, Path: "two", Size: 2000})
}

// makeWatchedChain makes more nested directories than MaxFeeds, whose paths straddle MaxEventPath.
func makeWatchedChain(g *generator) {
	path := "w"
	for i := range meta.MaxFeeds + 3 {
		g.mkdirs(path)
		path += "/" + strings.Repeat("w", 203+i%2)
	}
	g.rig.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
}

// makeDeepChain leaves anchors just above the two limits of depth.
func makeDeepChain(g *generator) {
	var last uint64
	for depth := 1; depth <= meta.MaxSteps; depth++ {
		last = g.rig.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, At: last, Path: "deep", Mode: 0o777, Flags: meta.Heavy}).Attr.Inode
		if depth >= meta.LightSteps-1 && depth <= meta.LightSteps+1 || depth >= meta.MaxSteps-1 {
			g.anchors = append(g.anchors, last)
		}
	}
}

// useUpShares brings alice within a few of her share of sessions, handles, leases and watches,
// and bob within a few of his retry units.
func useUpShares(g *generator) {
	const room = 4
	r := g.rig
	filler := r.openSessions(alice, meta.ShareSessions-room)
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "filler", Mode: 0o666})
	grant := func(op meta.Op, slot uint64) func(int) meta.Request {
		return func(i int) meta.Request {
			id := slot + uint64(i)*meta.RetrySlots
			return meta.Request{Op: op, Path: "filler", Session: filler, ID: id, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
		}
	}
	r.repeat(meta.OK, alice, meta.ShareHandles-room, grant(meta.OpOpen, 1))
	r.repeat(meta.OK, alice, meta.ShareLeases-meta.ShareHandles, grant(meta.OpAcquire, 2))
	r.repeat(meta.OK, alice, 2*(meta.ShareWatches-1), func(i int) meta.Request {
		return meta.Request{Op: []meta.Op{meta.OpMkdir, meta.OpWatch}[i%2], Path: fmt.Sprint("watched", i/2), Mode: 0o700}
	})
	filler = r.openSessions(bob, meta.ShareRetries/meta.RetrySlots)
	r.repeat(meta.OK, bob, meta.ShareRetries-10*room, func(i int) meta.Request {
		return meta.Request{Op: meta.OpNonce, Session: filler + uint64(i/meta.RetrySlots), ID: uint64(1 + i)}
	})
}
