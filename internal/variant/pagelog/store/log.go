package store

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/text"
)

const (
	// A segment is sealed at this fraction of the log, within these bounds.
	segmentFraction = 32
	minSegmentBytes = 1 << 20
	maxSegmentBytes = 64 << 20
	// Cleaning keeps replaced pages below wasteFraction of the current ones as far as that is cheap, and below mostWasteFraction
	// at any cost. Where they lie evenly, freeing one byte costs writing five at a tenth, and under two at a quarter.
	wasteFraction     = 10
	mostWasteFraction = 4
	// A page is padded to whole blocks if that takes no more than this fraction of it. Cleaning counts that as waste, and cannot remove it.
	paddingFraction = 11
	// Each segment takes a descriptor, and each pass seals one however small. Beyond twice as many as full ones would be, and
	// spareSegments, the smallest are joined. Half of that many go at a time, or the same pages would be moved after every pass.
	spareSegments = 32
)

// pageLog appends pages to segments, and keeps the index naming the newest page of each span. It is used under Store.logMu.
//
// A segment is its pages and then a table of contents, with the span and label of each. The pages in the index
// cover every key, and each is the newest in the log over its whole span. So the tables of contents
// give the index back, whichever segments have been cleaned away.
type pageLog struct {
	store    *Store
	rewriter rewriter
	uses     map[fileNumber]*segmentUse
	// liveBytes is the size of the pages in the index. Any goroutine may read it.
	liveBytes atomic.Int64
	// slackBytes of replaced pages are borne even beyond those fractions, unless they outweigh the current ones.
	// Otherwise a small log would be cleaned of pages that the lap is about to replace.
	slackBytes int64
	// isClean says that no segment has been sealed since it was last found within its bounds.
	isClean bool

	// file is the open segment, or nil. It has offset bytes, and contents lists its pages.
	file     Appender
	number   fileNumber
	offset   int64
	contents []byte
	// The index does not name the pages of drafts yet. Those that nearly fill whole blocks are in unwritten, each
	// from the start of one. The others are in loose, and will follow them back to back.
	unwritten, loose []byte
	drafts           []draft
	arena            text.Arena
}

type draft struct {
	lower, upper string
	label        label
	// warm says that it should be cached.
	warm    bool
	isLoose bool
	// kept is the page that its supplement follows in the cache.
	kept page
}

// written returns the part that is being written.
func (d *draft) written() *part {
	if d.label.isSupplemented() {
		return &d.label.supplement
	}
	return &d.label.part
}

type segmentUse struct {
	contents  extent // zero until it is sealed
	liveBytes int64
}

// listing is one line of a table of contents: the table, and as strings a page's lower bound and its item in the index.
type listing struct {
	table        byte
	lower, upper string
	item         text.Fields
	// cached, unless nil, has the page.
	cached *text.Atomic
}

func takeListing(fields *text.Fields) listing {
	l := listing{table: fields.Byte(), lower: fields.Text(), item: text.Fields(fields.Text())}
	l.upper = upperOf(l.item)
	return l
}

func readListings(fields text.Fields) (listings []listing) {
	for fields != "" {
		listings = append(listings, takeListing(&fields))
	}
	return listings
}

func (l *listing) label() label {
	item := l.item
	item.Text()
	return readLabel(item)
}

func (g *pageLog) readContents(e extent) ([]listing, error) {
	read, err := g.store.segments.read([]address{e.address()})
	if err != nil {
		return nil, err
	}
	return readListings(text.Fields(read[0])), nil
}

// ascending returns how many listings from the first on are of one table, and ascend.
func ascending(listings []listing) int {
	count := 1
	for count < len(listings) && listings[count].table == listings[0].table && listings[count].lower >= listings[count-1].upper {
		count++
	}
	return count
}

// splice returns a table's index with new pages in it, and counts them in and the old ones out.
func (g *pageLog) splice(t *table, listings []listing) *node {
	for i := range listings {
		listings[i].label().weigh(1, g.count)
	}
	return t.index.Load().splice(listings, func(old slot) {
		t.cache.leave(old)
		_, l := old.read()
		l.weigh(-1, g.count)
	})
}

// weigh tells count of the bytes of each part, with a sign.
func (a address) weigh(sign int64, count func(fileNumber, int64)) {
	for _, p := range [...]part{a.part, a.supplement} {
		if p.bytes != 0 {
			count(p.segment, sign*int64(p.bytes))
		}
	}
}

func (g *pageLog) count(segment fileNumber, liveBytes int64) {
	g.uses[segment].liveBytes += liveBytes
	g.liveBytes.Add(liveBytes)
}

// draft adds a page. The drafts between two
// calls of publish are of one table, ascend, and together cover the spans of whole old pages.
func (g *pageLog) draft(lower, upper string, l label, warm bool, p page) {
	g.add(draft{lower: lower, upper: upper, label: l, warm: warm}, string(p))
}

// draftSupplement is draft for a page that stays where it is.
func (g *pageLog) draftSupplement(old *oldPage, l label, changes supplement) {
	l.supplement.bytes = uint32(len(changes) + checksumBytes)
	g.add(draft{lower: old.lower, upper: old.upper, label: l, warm: old.warm, kept: old.page}, string(changes))
}

func (g *pageLog) add(d draft, data string) {
	bytes := int64(len(data) + checksumBytes)
	d.isLoose = wholeBlocks(bytes)-bytes > bytes/paddingFraction
	if d.isLoose {
		*d.written() = part{offset: uint32(len(g.loose)), bytes: uint32(bytes)}
		g.loose = appendChecksum(append(g.loose, data...), len(g.loose))
	} else {
		*d.written() = part{offset: uint32(len(g.unwritten)), bytes: uint32(bytes)}
		g.unwritten = padded(appendChecksum(append(g.unwritten, data...), len(g.unwritten)))
	}
	d.lower = g.arena.Copy(d.lower)
	d.upper = g.arena.Copy(d.upper)
	g.drafts = append(g.drafts, d)
}

func padded(data []byte) []byte {
	return append(data, make([]byte, wholeBlocks(int64(len(data)))-int64(len(data)))...)
}

// arrange gives the drafts their addresses, and leaves all their pages in unwritten.
func (g *pageLog) arrange() {
	for i := range g.drafts {
		d := &g.drafts[i]
		p := d.written()
		p.segment = g.number
		p.offset += uint32(g.offset)
		if d.isLoose {
			p.offset += uint32(len(g.unwritten))
		}
	}
	// No block is written twice, because somebody may be reading it.
	g.unwritten = padded(append(g.unwritten, g.loose...))
	g.loose = g.loose[:0]
}

// publish writes the drafts and puts them into the index in place of some old pages. They are durable once their segment is sealed.
func (g *pageLog) publish(t *table, olds []oldPage) error {
	err := g.openSegment()
	if err != nil {
		return err
	}
	g.arrange()
	_, err = g.file.Write(g.unwritten)
	if err != nil {
		return err
	}
	listed := len(g.contents)
	var item []byte
	for _, d := range g.drafts {
		item = d.label.appendTo(text.AppendString(item[:0], d.upper))
		g.contents = text.AppendString(text.AppendString(append(g.contents, t.name), d.lower), text.Of(item))
	}
	listings := readListings(text.Fields(text.Of(g.contents[listed:])))
	for i, d := range g.drafts {
		if t.favoured || d.warm {
			listings[i].cached = new(text.Atomic)
			p := d.written()
			listings[i].cached.Store(0, text.Bytes(string(d.kept)), g.unwritten[int64(p.offset)-g.offset:][:p.bytes-checksumBytes])
		}
	}
	g.install(t, listings, olds)
	g.offset += int64(len(g.unwritten))
	g.unwritten = g.unwritten[:0]
	g.drafts = slices.Delete(g.drafts, 0, len(g.drafts))
	return nil
}

// dropRoom lets go of the memory in which pages are made. It is called between two steps.
func (g *pageLog) dropRoom() {
	g.unwritten, g.loose, g.drafts = nil, nil, nil
	g.rewriter = rewriter{log: g}
	for i := range g.rewriter.builders {
		g.rewriter.builders[i].filterKey = g.store.filterKey
	}
}

// install hands the new pages the changes that have come since the old ones were chosen.
func (g *pageLog) install(t *table, listings []listing, olds []oldPage) {
	s := g.store
	s.mu.Lock()
	defer s.mu.Unlock()
	t.cache.mu.Lock()
	defer t.cache.mu.Unlock()
	root := g.splice(t, listings)
	for i := range olds {
		present := olds[i].slot.delta()
		s.deltaBytes.Add(-int64(olds[i].slot.cell().Footprint()))
		later := present.appendSince(nil, olds[i].delta)
		for len(later) > 0 {
			at := root.find(firstKey(later))
			upper, l := at.read()
			own := takeBelow(&later, upper)
			s.builder.merge(at.cell(), own)
			if isBloated(upper, l, at.delta()) {
				s.bloated = append(s.bloated, strings.Clone(firstKey(own)))
				signal(s.workWanted)
			}
		}
	}
	s.account(&s.builder)
	t.index.Store(root)
	for _, l := range listings {
		if l.cached != nil {
			t.cache.enter(t, l.label().address, page(l.cached.Load()))
		}
	}
	t.cache.makeRoom()
	signal(s.drained)
}

// end is after every page that has been written, and not after any other.
func (g *pageLog) end() position {
	if g.file == nil {
		return g.store.nextPosition()
	}
	return position{g.number, g.offset}
}

func (g *pageLog) openSegment() error {
	if g.file != nil {
		return nil
	}
	g.number = g.store.nextFile()
	file, err := g.store.disk.Create(g.number.name(segmentSuffix))
	if err != nil {
		return err
	}
	g.file = file
	g.uses[g.number] = new(segmentUse)
	return g.store.segments.add(g.number)
}

func (g *pageLog) segmentBytes() int64 {
	return min(max(g.liveBytes.Load()/segmentFraction, minSegmentBytes), maxSegmentBytes)
}

func (g *pageLog) isFull() bool { return g.offset >= g.segmentBytes() }

// seal ends the open segment, commits, and removes the segments that hold no current page.
func (g *pageLog) seal() error {
	if g.file != nil {
		g.contents = appendChecksum(g.contents, 0)
		_, err := g.file.Write(g.contents)
		err = errors.Join(err, g.file.Sync(), g.file.Close())
		g.file = nil
		if err != nil {
			return err
		}
		g.uses[g.number].contents = extent{g.number, g.offset, g.offset + int64(len(g.contents)), position{g.number, 0}}
		g.isClean = false
		g.offset = 0
		g.contents = g.contents[:0]
	}
	var kept []extent
	var unused []fileNumber
	for _, number := range slices.Sorted(maps.Keys(g.uses)) {
		if g.uses[number].liveBytes > 0 {
			kept = append(kept, g.uses[number].contents)
		} else {
			unused = append(unused, number)
		}
	}
	g.store.standing.segments = kept
	err := g.store.commit()
	for _, number := range unused {
		if err == nil {
			delete(g.uses, number)
			// Removing shrinks the file, so it waits for the last reader. If it fails, the next Open tries again.
			g.store.segments.remove(number, func() { _ = g.store.disk.Remove(number.name(segmentSuffix)) })
		}
	}
	return err
}

// tidy leaves the log durable and within its bounds.
func (g *pageLog) tidy() error {
	err := g.clean()
	if err != nil {
		return err
	}
	return g.seal()
}

// clean empties the most wasteful segments until the log is within its bounds. The next seal removes them.
func (g *pageLog) clean() error {
	for victim := g.victim(spareSegments); victim != nil; victim = g.victim(spareSegments / 2) {
		err := g.empty(victim)
		if err != nil {
			return err
		}
	}
	g.isClean = true
	return nil
}

// empty moves every current page and supplement out of a sealed segment.
func (g *pageLog) empty(victim *segmentUse) error {
	listings, err := g.readContents(victim.contents)
	for len(listings) > 0 && err == nil {
		listings, err = g.move(victim.contents.file, listings)
	}
	if err == nil && victim.liveBytes > 0 {
		return corrupt(victim.contents.file.name(segmentSuffix), "does not list its pages")
	}
	return err
}

// victim returns the sealed segment that should be cleaned next, or nil.
func (g *pageLog) victim(spare int64) *segmentUse {
	var emptiest, smallest *segmentUse
	var wastedBytes, count int64
	for _, use := range g.uses {
		if use.liveBytes == 0 || use.contents.end == 0 {
			continue
		}
		count++
		wastedBytes += use.contents.start - use.liveBytes
		if emptiest == nil || use.liveBytes*emptiest.contents.start < emptiest.liveBytes*use.contents.start {
			emptiest = use
		}
		if smallest == nil || use.liveBytes < smallest.liveBytes {
			smallest = use
		}
	}
	fraction := int64(wasteFraction)
	if emptiest != nil && 2*emptiest.liveBytes > emptiest.contents.start {
		fraction = mostWasteFraction
	}
	switch liveBytes := g.liveBytes.Load(); {
	case wastedBytes > max(liveBytes/fraction, min(g.slackBytes, liveBytes))+minSegmentBytes:
		return emptiest
	case count > 2*liveBytes/g.segmentBytes()+spare:
		return smallest
	}
	return nil
}

// move rewrites a step's worth of the listed pages that still have a part in a segment, and returns the other listings.
func (g *pageLog) move(from fileNumber, listings []listing) ([]listing, error) {
	t := &g.store.tables[listings[0].table]
	var next step
	for left := ascending(listings[:min(len(listings), 4*stepPages)]); left > 0 && !next.isFull(); left-- {
		at := t.find(listings[0].lower)
		_, current := at.read()
		switch listed := listings[0].label().newest(); {
		case listed != current.part && listed != current.supplement:
		case current.segment != from:
			next.addToSupplement(at, listings[0].lower)
		default:
			next.add(at)
		}
		listings = listings[1:]
	}
	err := g.rewriter.rewrite(t, next)
	if err == nil && g.isFull() {
		err = g.seal()
	}
	return listings, err
}
