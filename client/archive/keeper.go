package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// maxMendedUnknown bounds the repaired files that a run remembers in case another has found them bad meanwhile.
// Its review takes in the others too, unless they were found by a path outside its own.
const maxMendedUnknown = 1000

// keeper is the part of a run that keeps its findings, its progress and its result in the cluster.
type keeper struct {
	// books is nil unless the caller may keep results. It is not the walk's Bulk, so that a first cell that is down is not waited for.
	books *client.Bulk
	// subject names the run's record.
	subject subject
	// judge is the store in which a file must be intact to leave the set, and via its vantage.
	judge *blob.Store
	via   vantage
	// known is the set as it was when the run began or was resumed.
	known badSet
	// unkept are the findings that are not yet in the set. After a failure they wait until restUntil.
	unkept    map[uint64]storedFinding
	restUntil time.Time
	// overflow counts those that found no room there.
	overflow uint64
	// kept are those that did. Their paths may find room once others have left.
	kept map[uint64]storedFinding
	// unconfirmed are those of them that have not been checked since they were added.
	unconfirmed []storedFinding
	// repairedUnknown counts the repaired files that were not in the set.
	repairedUnknown uint64
	// mended has a Stat for each file of the set that this run has found intact or repaired, and for some others that it has repaired.
	mended map[uint64]*meta.Request
	// owesReview says that the set may hold a file which this run knows to be intact, removed or moved.
	owesReview bool
}

// begin resumes only from a record that it could write: a checkpoint that cannot be cleared may be that of a run which has ended.
func (v *verifier) begin(ctx context.Context) error {
	records, err := readRecords(ctx, v.books)
	if err == nil {
		err = moveOldFindings(ctx, v.books, records)
	}
	if err != nil {
		return err
	}
	makeRoom(ctx, v.books, records, v.subject)
	var stopped *checkpoint
	root, err := v.changeRecord(ctx, func(r *record) { stopped = r.Unfinished })
	if err != nil {
		return err
	}
	known, err := readSet(ctx, v.books)
	if err != nil {
		return err
	}
	v.known = *known
	v.now.Since, v.now.Generation = root.Ctime, known.generation
	if v.Resume && stopped != nil && stopped.Top == v.now.Top && stopped.Store == v.now.Store {
		v.now = *stopped
		v.now.Result = Result{Began: stopped.Began, Repaired: stopped.Repaired} // the walk counts the rest again
	} else if v.subject.path != "/" && v.subject.store == "" {
		v.now.Starts = startsOf(ctx, v.books.Client())
	}
	return nil
}

func (how *Verification) everySeconds() uint64 { return uint64(max(how.Every/time.Second, 1)) }

func (v *verifier) changeRecord(ctx context.Context, change func(*record)) (*meta.Attr, error) {
	return changeRecord(ctx, v.books, v.subject, func(r *record) {
		if v.Every > 0 {
			r.EverySeconds = v.everySeconds()
		}
		r.MayBeHome, r.Top = v.via != atHome, v.now.Top
		r.noteAddress(v.Store.Address())
		change(r)
	})
}

// try lets a run read on while nothing can be kept. Its end says if that is still so.
func (v *verifier) try(ctx context.Context, keep func(context.Context) error) {
	if v.books == nil || time.Now().Before(v.restUntil) {
		return
	}
	began := time.Now()
	err := keep(ctx)
	if err != nil {
		v.restUntil = time.Now().Add(max(checkpointEvery, 4*time.Since(began)))
	}
}

func (v *verifier) note(k *check) {
	inode := k.entry.Attr.Inode
	switch {
	case v.books == nil || k.failure != nil || k.gone || k.isOfPart:
	case k.isBadOnlyHere:
		v.hasGap = true // it is not in the set, so a run that was resumed after it would take it for intact
	case k.finding.isLoss():
		v.unkept[inode] = storedFinding{Path: []byte(k.entry.Path()), Condition: k.finding.Condition, Inode: inode, Via: v.via}
	case k.finding.Condition == Repaired || v.known.has(inode):
		v.owesReview = true
		if !v.known.has(inode) {
			v.repairedUnknown++
		}
		if v.known.has(inode) || len(v.mended) < len(v.known.files)+maxMendedUnknown {
			stat := k.entry.Request(meta.OpStat)
			stat.HintName = strings.Clone(stat.HintName) // or it would keep its whole page
			v.mended[inode] = stat
		}
	}
}

func (v *verifier) saveFindings(ctx context.Context) error {
	if len(v.unkept) == 0 {
		return nil
	}
	var found []storedFinding
	for _, inode := range slices.Sorted(maps.Keys(v.unkept)) {
		found = append(found, v.unkept[inode])
	}
	var left uint64
	var after *badSet
	err := changeSet(ctx, v.books, func(s *badSet) {
		left, after = s.add(found), s
		if left > 0 {
			s.noteOverflow(v.overflow+left, v.top.Name, v.via)
		}
	})
	if err != nil {
		return err
	}
	if v.via == atHome {
		_ = v.judge.Claim(ctx) // so that no copy at the same path ends these findings; or else the next collection does
		v.leaveWitness(ctx)
	}
	v.overflow += left
	for _, f := range found {
		if after.has(f.Inode) {
			v.kept[f.Inode] = f
			v.unconfirmed = append(v.unconfirmed, f)
		}
	}
	clear(v.unkept)
	return nil
}

// leaveWitness does not wait long for a store that takes no writes. The next finding tries again.
func (v *verifier) leaveWitness(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, homeTime)
	defer cancel()
	_ = v.judge.LeaveWitness(ctx)
}

// confirm takes back the findings whose files were repaired between their reading and their noting, since the run's end may be weeks away.
// It runs beside the walk, and leaves to the review whatever fails.
func (v *verifier) confirm(ctx context.Context, found []storedFinding) {
	before, err := readSet(ctx, v.books)
	if err != nil {
		return
	}
	mistaken := slices.DeleteFunc(found, func(f storedFinding) bool {
		return !v.isIntactOrGone(ctx, statOf(f.Inode), before.files[f.Inode].Via)
	})
	if len(mistaken) == 0 {
		return
	}
	_ = changeSet(ctx, v.books, func(s *badSet) {
		for _, f := range mistaken {
			if s.files[f.Inode].Noted <= before.generation {
				delete(s.files, f.Inode)
			}
		}
	})
}

// saveProgress never lets the checkpoint pass a bad file that is not in the set, since a resumed run would take it for intact.
func (v *verifier) saveProgress(ctx context.Context) error {
	err := v.saveFindings(ctx)
	if err != nil || v.overflow > 0 || v.last == nil || v.last.Parent == nil {
		return err
	}
	err = v.Store.CheckCurrent(ctx, meta.Root)
	if err != nil {
		return err
	}
	v.now.After = []byte(pathFromTop(v.last))
	_, err = v.changeRecord(ctx, func(r *record) { r.Unfinished = new(v.now) })
	return err
}

func (v *verifier) finish(ctx context.Context) error {
	err := v.saveFindings(ctx)
	if err == nil {
		err = v.review(ctx)
	}
	if err != nil {
		return err
	}
	v.owesReview = false
	_, err = v.changeRecord(ctx, func(r *record) {
		r.Results = slices.DeleteFunc(r.Results, func(kept Result) bool { return kept.Ended.Equal(v.now.Ended) })
		r.Results = slices.Insert(r.Results[:min(len(r.Results), maxResults-1)], 0, v.now.Result)
		r.Unfinished = nil
		r.Failed = nil
		r.Parts = v.parts
		r.Starts = v.now.Starts
		r.Read = v.now.Store
	})
	if err == nil {
		v.proveWhole(ctx)
	}
	return err
}

// review takes from the set what is no longer bad. Like confirm, it checks each file after it has read the set, since what the walk saw may be older than the finding.
func (v *verifier) review(ctx context.Context) error {
	before, err := readSet(ctx, v.books)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	cleared, moved := map[uint64]bool{}, map[uint64]bool{}
	var group errgroup.Group
	group.SetLimit(atOnce(checksAtOnce))
	for _, f := range v.toReview(before) {
		group.Go(func() error {
			isCleared := v.isIntactOrGone(ctx, cmp.Or(v.mended[f.Inode], statOf(f.Inode)), f.Via)
			hasMoved := !isCleared && !f.HasMoved && v.hasLeftItsPath(ctx, f)
			mu.Lock()
			defer mu.Unlock()
			if isCleared || hasMoved {
				cleared[f.Inode], moved[f.Inode] = isCleared, hasMoved
			}
			return nil
		})
	}
	_ = group.Wait() // a file that cannot be checked stays
	// Files that are only counted may have been moved away, so a run of less than the whole tree has to account for them.
	hasRepairedAll := isWithin(before.overflowUnder, v.top.Name) && v.repairedUnknown >= before.overflow
	hasSeenAll := (v.top.Name == "/" || hasRepairedAll) && !v.hasGap && v.overflow == 0
	hasSeenAll = hasSeenAll && vantageAt(v.subject.store).overrules(before.overflowVia)
	if len(cleared) == 0 && (before.overflow == 0 || !hasSeenAll) {
		return nil
	}
	v.owesReview = true
	return changeSet(ctx, v.books, func(s *badSet) {
		for inode, f := range s.files {
			switch {
			case f.Noted > before.generation:
			case cleared[inode]:
				delete(s.files, inode)
			case moved[inode]:
				f.HasMoved = true
				s.files[inode] = f
			case !f.isNamed() && v.kept[inode].isNamed():
				f.Path, f.Condition = v.kept[inode].Path, v.kept[inode].Condition
				s.files[inode] = f
			}
		}
		if hasSeenAll && s.overflowNoted <= v.now.Generation {
			s.overflow = 0
		}
	})
}

// toReview returns the findings that this run has to do with. Its own are among them, since a file
// may have been repaired before it was noted.
func (v *verifier) toReview(s *badSet) []storedFinding {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.files)), func(f storedFinding) bool {
		mayBeCovered := isWithin(string(f.Path), v.top.Name) || !f.isNamed() && v.top.IsDir() && isWithin(v.top.Name, string(f.Path))
		isDue := mayBeCovered || f.HasMoved || v.mended[f.Inode] != nil || v.kept[f.Inode].isNamed()
		return !isDue
	})
}

func statOf(inode uint64) *meta.Request { return &meta.Request{Op: meta.OpStat, At: inode} }

// isIntactOrGone reports whether a finding that was made from a vantage is at an end.
func (v *verifier) isIntactOrGone(ctx context.Context, stat *meta.Request, foundVia vantage) bool {
	return v.recheck(ctx, stat, foundVia) == nil
}

var errOtherVantage = errors.New("it was found bad at another address")

// recheck returns nil for a file that is intact or gone, and otherwise why that is not shown.
func (v *verifier) recheck(ctx context.Context, stat *meta.Request, foundVia vantage) error {
	reply, err := v.bulk.Do(ctx, stat)
	if err != nil || reply.Attr.Nlink == 0 {
		return unlessGone(err)
	}
	if !v.via.overrules(foundVia) {
		return errOtherVantage
	}
	defer v.takeTurn(&reply.Attr)()
	err = v.judge.Check(ctx, &reply.Attr, func(bytes int) error { return v.wait(ctx, bytes) })
	if errors.Is(err, blob.ErrForeign) {
		return nil
	}
	return err
}

func (v *verifier) hasLeftItsPath(ctx context.Context, f storedFinding) bool {
	if !f.isNamed() {
		return false
	}
	reply, err := v.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, Path: string(f.Path), Flags: meta.Follow})
	return errors.Is(err, meta.NotFound) || err == nil && reply.Attr.Inode != f.Inode
}
