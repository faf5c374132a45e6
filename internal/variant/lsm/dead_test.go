package lsm

import (
	"runtime"
	"strings"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

const (
	linkedFile = 2
	manyLinks  = 12_000
	// These are what a call may cost, on average, however many deleted records lie before the one that it wants.
	// Passing one that the store still has takes an allocation, for its key.
	mostReads, mostAllocations = 6, 200
)

func linkName(number int) string { return nameOf(number) + strings.Repeat("x", 200) }

// newLinkedBench has one file with manyLinks links, whose records are all on the disk, so that passing them costs reads.
func newLinkedBench(t *testing.T) *bench {
	b := newBench(t)
	requests := []meta.Request{{Op: meta.OpCreate, Path: linkName(0)}}
	for number := 1; number < manyLinks; number++ {
		requests = append(requests, meta.Request{Op: meta.OpLink, Path: linkName(0), ToPath: linkName(number)})
	}
	b.apply(b.prepare(requests...), meta.OK)
	b.check(b.store.Flush())
	return b
}

var touchByNumber = meta.Request{Op: meta.OpSetAttr, At: linkedFile, Set: meta.SetMtimeNow}

func unlinking(number int) meta.Request {
	return meta.Request{Op: meta.OpUnlink, Path: linkName(number)}
}

func (b *bench) expectLittleWork(calls uint64, work func()) {
	b.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	readsBefore := b.reader.Reads()
	work()
	runtime.ReadMemStats(&after)
	reads := uint64(b.reader.Reads()-readsBefore) / calls
	allocations := (after.Mallocs - before.Mallocs) / calls
	b.Logf("a call took %d reads and %d allocations", reads, allocations)
	if reads > mostReads || allocations > mostAllocations {
		b.Errorf("want at most %d reads and %d allocations", mostReads, mostAllocations)
	}
}

func TestWritesByNumberDoNotPassRemovedLinksAgain(t *testing.T) {
	for name, linksInRound := range map[string]int{"many rounds": 50, "one round": manyLinks} {
		t.Run(name, func(t *testing.T) {
			b := newLinkedBench(t)
			b.expectLittleWork(2*manyLinks, func() {
				for first := 0; first < manyLinks; first += linksInRound {
					var requests []meta.Request
					for number := first; number < min(first+linksInRound, manyLinks-1); number++ {
						requests = append(requests, unlinking(number), touchByNumber)
					}
					b.apply(b.prepare(requests...), meta.OK)
				}
			})
		})
	}
}

func TestANewMachinesGuessesShareOneWalk(t *testing.T) {
	b := newLinkedBench(t)
	var requests []meta.Request
	for number := range manyLinks - 1 {
		requests = append(requests, unlinking(number))
	}
	b.apply(b.prepare(requests...), meta.OK)
	b.machine.Stop()
	var err error
	b.machine, err = b.store.Start(0, 0)
	b.check(err)
	calls := make([]meta.Call, callsInShift)
	for i := range calls {
		calls[i].Request = meta.Request{Op: meta.OpStat, At: linkedFile}
	}
	b.expectLittleWork(callsInShift, func() {
		plan, err := b.machine.PrepareReads(calls)
		b.check(err)
		plan.Release()
	})
}

func TestALinkThatReturnsWithinItsRoundIsFound(t *testing.T) {
	const links, returning = 100, 50
	b := newBench(t)
	// The last link is in a directory of its own, so the parent in a reply tells by which link the file was found.
	const directory = linkedFile + 1
	link := func(number int) meta.Request {
		return meta.Request{Op: meta.OpLink, At: linkedFile, ToAt: directory, ToPath: linkName(number)}
	}
	making := []meta.Request{{Op: meta.OpCreate, Path: "file"}, {Op: meta.OpMkdir, Path: "first"}, {Op: meta.OpMkdir, Path: "second"}, rename("file", "second/file")}
	var churning []meta.Request
	for number := range links {
		making = append(making, link(number))
		churning = append(churning, meta.Request{Op: meta.OpUnlink, At: directory, Path: linkName(number)})
	}
	b.apply(b.prepare(making...), meta.OK)
	churning = append(churning, touchByNumber, link(returning), touchByNumber)
	_, same := b.viewAfter(meta.NewestRules, churning...)
	_, next := b.viewAfter(meta.NewestRules, touchByNumber)
	for _, out := range []*variant.Results{same, next} {
		var reply meta.Reply
		b.check(reply.Decode(string(out.Reply(len(out.Ends) - 1))))
		if reply.Attr.Parent != directory {
			t.Errorf("found in directory %d, want %d", reply.Attr.Parent, directory)
		}
	}
}

// The oldest link goes and a new one comes, by number, so ever more deleted backlinks lie before the first that is left.
func TestAQueueOfLinksIsNotPassedAgain(t *testing.T) {
	b := newLinkedBench(t)
	b.inRounds(manyLinks, func(number int) []meta.Request {
		return []meta.Request{unlinking(number), {Op: meta.OpLink, At: linkedFile, ToPath: linkName(manyLinks + number)}}
	})
}

func TestLocksPassNeitherRemovedLinksNorTheLinksOfOneParent(t *testing.T) {
	// The file is locked by a link in a second parent, which lies beyond all the others.
	const path = "/other/link"
	b := newLinkedBench(t)
	b.apply(b.prepare(meta.Request{Op: meta.OpMkdir, Path: "/other"}, meta.Request{Op: meta.OpLink, At: linkedFile, ToPath: path}), meta.OK)
	b.inRounds(manyLinks/2, func(number int) []meta.Request {
		return []meta.Request{
			unlinking(number),
			unlinking(manyLinks - 1 - number),
			{Op: meta.OpHold, Path: path, Name: "case"},
			{Op: meta.OpUnhold, Path: path, Name: "case"},
		}
	})
}

// inRounds makes the requests of so many steps, and expects each request to take little work.
func (b *bench) inRounds(steps int, requestsOf func(step int) []meta.Request) {
	b.Helper()
	const stepsInRound = 50
	b.expectLittleWork(uint64(steps*len(requestsOf(0))), func() {
		for first := 0; first < steps; first += stepsInRound {
			var requests []meta.Request
			for step := first; step < min(first+stepsInRound, steps); step++ {
				requests = append(requests, requestsOf(step)...)
			}
			b.apply(b.prepare(requests...), meta.OK)
		}
	})
}
