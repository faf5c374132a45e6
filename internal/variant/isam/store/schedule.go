package store

import (
	"cmp"
	"slices"
	"time"
)

// A section's pending rows go to the disk for one of two reasons: memory is short, or they have been unsaved for as long
// as the host keeps its checkpoints. Sections go one by one, each as late as it may, so that the disk sees an even trickle.
// journal/variant-isam.md has what each choice here gains.
const (
	// A row is saved before replayTime has passed, or replayBytes of changes have followed it. The host applies that much again after a crash.
	replayTime  = 35 * time.Second
	replayBytes = 768 << 20
	// lateTime is how far beyond replayTime a save may be held up before the store presses its hardest.
	lateTime = 15 * time.Second
	// turnEvery is how often the store looks for sections to save.
	turnEvery = time.Second

	// mostDeletions is how many pending deletions a section of a ranged table may gather.
	mostDeletions = 8192
	// churnDiscount is how many times less it gains to write a section of a churning table, whose memory soon fills again.
	churnDiscount = 8
)

// moment is a point in the life of an open store.
type moment struct {
	checkpoint    uint64
	elapsed       time.Duration
	appendedBytes int64
}

// since is the time between two moments, or more if the changes came faster than replayBytes in replayTime.
func (m moment) since(earlier moment) time.Duration {
	byVolume := float64(m.appendedBytes-earlier.appendedBytes) / (replayBytes) * float64(replayTime)
	return max(m.elapsed-earlier.elapsed, time.Duration(byVolume))
}

// now is called with mu held.
func (t *Tables) now() moment { return moment{t.applied, time.Since(t.opened), t.appendedBytes} }

// pass is some sections to write, as they were at one moment. None is in both lists.
type pass struct {
	begun    moment
	rewrites []rewrite
	saves    []section
}

// mostPendingBytes is the memory for pending rows. Outlines, which take about a fortieth of what is stored, come out of the same share.
func (t *Tables) mostPendingBytes(e *edition) int {
	return max(t.memoryBytes*3/10-e.storedBytes/40, t.memoryBytes/6)
}

// excessBytes is positive when memory for pending rows is short. Append goes on without waiting until it passes spareBytes.
func (t *Tables) excessBytes(e *edition) (excessBytes, spareBytes int) {
	most := t.mostPendingBytes(e)
	spareBytes = most / 5
	return e.pendingBytes - (most - spareBytes), spareBytes
}

func (t *Tables) isFull(e *edition) bool {
	excessBytes, spareBytes := t.excessBytes(e)
	return excessBytes > spareBytes
}

// isUrgent reports whether a section must be rewritten even if memory is not short.
func (t *Tables) isUrgent(s *section) bool {
	mostBytes := int((5 - t.phase) * float64(t.sectionBytes))
	return s.pending.rowBytes() >= mostBytes || among(t.schema.Ranged, s) && s.isLittered()
}

// passBytes bounds what is on the disk twice, because the catalog still has what was replaced.
func (t *Tables) passBytes(e *edition) int {
	return max(8*t.sectionBytes, e.storedBytes/200)
}

// ripeness says how much it gains to rewrite a section now. For a given memory, the fewest bytes are written
// if each section waits until its memory, times the time for which it has been filling, is the same multiple of its rewrite's cost.
func (t *Tables) ripeness(s *section, now moment) float64 {
	waited := now.since(s.fillingSince) + turnEvery
	ripeness := float64(s.pending.memoryBytes()) * waited.Seconds() / float64(s.storedBytes()+extentBytes)
	if among(t.schema.Churning, s) {
		return ripeness / churnDiscount
	}
	return ripeness
}

// chooseRewrites takes the sections that cannot wait, and then the ripest while memory is short.
func (t *Tables) chooseRewrites(e *edition, now moment) (chosen []rewrite) {
	type candidate struct {
		*section
		ripeness float64
	}
	const cannotWait = 1e30
	excessBytes, _ := t.excessBytes(e)
	var candidates []candidate
	for _, s := range e.sections {
		switch {
		case t.isUrgent(s):
			candidates = append(candidates, candidate{s, cannotWait})
		case excessBytes > 0 && len(s.pending.log) > 0:
			candidates = append(candidates, candidate{s, t.ripeness(s, now)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.ripeness, a.ripeness) })
	// Memory comes back only when a pass ends, so passes are short.
	leftBytes := 2 * rewriters * t.sectionBytes
	for _, c := range candidates {
		if leftBytes <= 0 || c.ripeness < cannotWait && excessBytes <= 0 {
			break
		}
		r := t.planRewrite(c.section)
		chosen = append(chosen, r)
		excessBytes -= c.pending.memoryBytes()
		leftBytes -= c.pending.rowBytes() + r.carriedBytes()
	}
	return chosen
}

// unsaved returns the sections that have unsaved rows, beginning with the one that has had them longest.
func (l layout) unsaved() (sections []*section) {
	for _, s := range l {
		if s.pending.unsavedBytes() > 0 {
			sections = append(sections, s)
		}
	}
	slices.SortStableFunc(sections, func(a, b *section) int { return a.unsavedSince.compare(b.unsavedSince) })
	return sections
}

func (m moment) compare(other moment) int {
	return cmp.Or(cmp.Compare(m.checkpoint, other.checkpoint), cmp.Compare(m.elapsed, other.elapsed))
}

// due returns the sections to save in this turn: the share that falls to it at the lowest even pace at which none would be late.
func (t *Tables) due(sections layout, now moment) []*section {
	period := replayTime - time.Duration(t.phase*float64(replayTime/16))
	unsaved := sections.unsaved()
	turnBytes, totalBytes := 0, 0
	for _, s := range unsaved {
		totalBytes += s.pending.unsavedBytes()
		turnsLeft := max(1, int((period-now.since(s.unsavedSince))/turnEvery))
		turnBytes = max(turnBytes, totalBytes/turnsLeft)
	}
	for i, s := range unsaved {
		if turnBytes < s.pending.unsavedBytes() {
			return unsaved[:i]
		}
		turnBytes -= s.pending.unsavedBytes()
	}
	return unsaved
}

// isCheapToRewrite holds if a rewrite would carry no more old bytes than a copy would write, which the rewrite spares for good.
// A few rows are copied all the same, since a rewritten area takes a whole extent.
func (t *Tables) isCheapToRewrite(r *rewrite) bool {
	unsavedBytes := r.old.pending.unsavedBytes()
	return unsavedBytes >= t.sectionBytes/16 && r.carriedBytes() <= unsavedBytes
}

// saving returns the pass that makes the first of some sections durable, and how many it takes.
func (t *Tables) saving(sections []*section, now moment) (p pass, taken int) {
	p.begun = now
	for leftBytes := 2 * rewriters * t.sectionBytes; leftBytes > 0 && taken < len(sections); taken++ {
		s := sections[taken]
		r := t.planRewrite(s)
		if t.isCheapToRewrite(&r) {
			p.rewrites = append(p.rewrites, r)
		} else {
			p.saves = append(p.saves, *s)
		}
		leftBytes -= s.pending.unsavedBytes()
	}
	return p, taken
}

// press tells the device how near Append is to waiting, or the oldest mark to being late. It is called with mu held.
func (t *Tables) press() {
	if t.waiters > 0 {
		t.device.Press(1)
		return
	}
	excessBytes, spareBytes := t.excessBytes(t.edition.Load())
	late := t.now().since(t.durableAt) - replayTime - commitEvery
	if t.durableAt.checkpoint == t.applied {
		late = 0
	}
	t.device.Press(min(1, max(0, float64(excessBytes)/float64(spareBytes), float64(late)/float64(lateTime))))
}
