package lsm

import (
	"strings"
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

const (
	linkedFile = 2
	manyLinks  = 12_000
	// mostReads is what a call may cost, on average, however many deleted records lie before the one that it wants.
	mostReads = 6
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

func (b *bench) expectFewReads(calls int, work func()) {
	b.Helper()
	before := b.reader.Reads()
	work()
	reads := int(b.reader.Reads() - before)
	b.Logf("%d calls took %d reads", calls, reads)
	if reads > mostReads*calls {
		b.Errorf("that is more than %d each", mostReads)
	}
}

func TestWritesByNumberDoNotPassRemovedLinksAgain(t *testing.T) {
	for name, linksInRound := range map[string]int{"many rounds": 50, "one round": manyLinks} {
		t.Run(name, func(t *testing.T) {
			b := newLinkedBench(t)
			b.expectFewReads(2*manyLinks, func() {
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
	b.expectFewReads(len(calls), func() {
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
