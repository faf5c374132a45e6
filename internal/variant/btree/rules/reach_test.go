package rules

import (
	"testing"

	"ledgerline/meta"
)

func TestLinkingByNumberDoesNotPassTheSameDeletedLinksAgain(t *testing.T) {
	const links, eachRound, fewDeletions = 3000, 500, 64
	b := newBench(t)
	file := b.linkedFile(links)
	for first := 0; first < 2*links; first += eachRound {
		var writes []meta.Request
		for i := first; i < first+eachRound; i++ {
			writes = append(writes, meta.Request{Op: meta.OpUnlink, Path: linkName(i)}, meta.Request{Op: meta.OpLink, At: file, ToPath: linkName(links + i)})
		}
		b.apply(writes...)
		if b.schedule.clerk.deadMet > fewDeletions {
			t.Fatalf("of %d deleted links, a Link passes %d", first+eachRound, b.schedule.clerk.deadMet)
		}
		if first%(4*eachRound) == 0 {
			b.checkpoint()
		}
	}
}

// spreadFile returns a file that has so many stored links in each of some directories of the root.
func (b *bench) spreadFile(parents, linksEach int) uint64 {
	var writes []meta.Request
	for i := range parents {
		writes = append(writes, meta.Request{Op: meta.OpMkdir, Path: linkName(i)})
	}
	b.apply(writes...)
	file := b.apply(meta.Request{Op: meta.OpCreate, Path: "f"})[0].Attr.Inode
	writes = nil
	for i := range parents * linksEach {
		writes = append(writes, meta.Request{Op: meta.OpLink, Path: "f", ToPath: linkName(i/linksEach) + "/" + linkName(i)})
	}
	b.apply(writes...)
	b.checkpoint()
	return file
}

func TestAReachCostsItsParentsAndNotTheirLinks(t *testing.T) {
	const parents, linksEach, few = 6, 1000, 64
	b := newBench(t)
	b.spreadFile(parents, linksEach)
	// Every second directory loses all its links, and the others all but their last few.
	var writes []meta.Request
	for i := range parents * linksEach {
		if i/linksEach%2 == 0 || i%linksEach < linksEach-200 {
			writes = append(writes, meta.Request{Op: meta.OpUnlink, Path: linkName(i/linksEach) + "/" + linkName(i)})
		}
	}
	b.apply(writes...)
	hold := meta.Request{Op: meta.OpHold, Path: "f", Name: "case"}
	unhold := meta.Request{Op: meta.OpUnhold, Path: "f", Name: "case"}
	b.apply(hold, unhold)
	for _, write := range []meta.Request{hold, unhold, {Op: meta.OpRetain, Path: "f", RetainMode: meta.Compliance, Until: 1}} {
		b.apply(write)
		clerk := b.schedule.clerk
		if clerk.deadMet > few || clerk.liveMet > few {
			t.Errorf("%v passes %d deleted links and %d others", write.Op, clerk.deadMet, clerk.liveMet)
		}
	}
}

func TestAPlanFetchesAllThatALockOnManyPathsNeeds(t *testing.T) {
	b := newBench(t)
	b.spreadFile(200, 3)
	for _, write := range []meta.Request{{Op: meta.OpHold}, {Op: meta.OpUnhold}, {Op: meta.OpRetain, RetainMode: meta.Compliance, Until: 1}} {
		write.Path = "f"
		write.Name = "case"
		write.Flags = meta.Heavy
		code, fetches := b.applyPlanned(write)
		if code != meta.OK || fetches != 0 {
			t.Errorf("%v is answered %v, and the serial stage fetched %d records", write.Op, code, fetches)
		}
		b.checkpoint()
	}
}
