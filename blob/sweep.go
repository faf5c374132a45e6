package blob

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/meta"
)

// A collection either sweeps, which examines every blob, or takes its candidates from the expired trash. It leaves notes in cellsDir:
//
//	swept-CELL-LAPSED-TIME-RANDOM   Empty. A whole sweep began at that lease time, when so many of the cell's records had lapsed.
//	dead-RANDOM                     The names of blobs that may be dead and that no trash record will bring up again, one a line.
//	                                A space and 16 hex digits may follow: the lease time since which the blob's file is known to be gone.
//
// Notes say where to look, and how long a blob has waited. One that is lost costs room for a while. None can cost a blob that a file or a record names.
var noteForm = regexp.MustCompile(`/(?:swept-(\d+)-(\d+)-(\d+)|dead)-[A-Z2-7]{8}$`)

const (
	// sweepEvery bounds how long the blobs of crashed writers stay, which no record names.
	sweepEvery = 30 * 24 * time.Hour
	// maxNoted is about 100 MB of names. A run that has to keep more leaves the next to sweep.
	maxNoted = 1_000_000
)

// noted is a line of a list of dead blobs.
type noted struct {
	name  string
	since uint64
}

const (
	// longAgo is the time of a blob that has left the trash for good.
	longAgo     = 0
	unknownTime = math.MaxUint64
)

// smallStore is how many blobs a sweep examines in about a second. A store that had fewer is swept again.
var smallStore = 10_000

// NoteDropped tells the next collection of the blobs of trash records that have been dropped early.
func (s *Store) NoteDropped(ctx context.Context, locators []string) error {
	var dead []noted
	for _, locator := range locators {
		o, isBlob := parseLocator(locator)
		if isBlob {
			dead = append(dead, noted{o.name, longAgo})
		}
	}
	err := s.noteDead(ctx, dead)
	if err != nil && s.forgetSweeps(ctx) == nil {
		return nil
	}
	return err
}

// forgetSweeps has the next collection examine every blob. It takes no room, so a full store allows it.
func (s *Store) forgetSweeps(ctx context.Context) error {
	for name, err := range s.list(ctx, cellsDir(s.cluster)) {
		if err == nil && isSweepNote(name) {
			err = s.discard(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isSweepNote(name string) bool { return strings.Contains(name, "/swept-") }

func (s *Store) noteDead(ctx context.Context, dead []noted) error {
	if len(dead) == 0 {
		return nil
	}
	var list strings.Builder
	for _, blob := range dead {
		list.WriteString(blob.name)
		if blob.since != unknownTime {
			fmt.Fprintf(&list, " %016x", blob.since)
		}
		list.WriteByte('\n')
	}
	return s.put(ctx, cellsDir(s.cluster)+"/dead-"+rand.Text()[:8], io.NewSectionReader(strings.NewReader(list.String()), 0, int64(list.Len())))
}

// plan reads the notes, and gathers the candidates unless a sweep is due.
func (k *collector) plan(ctx context.Context) error {
	isSwept := make([]bool, len(k.gauges))
	var lists []string
	for name, err := range k.list(ctx, cellsDir(k.cluster)) {
		if err != nil {
			return err
		}
		note := noteForm.FindStringSubmatch(name)
		if note == nil {
			continue
		}
		k.oldNotes = append(k.oldNotes, name)
		cell, err := strconv.Atoi(note[1])
		if err != nil {
			lists = append(lists, name)
		} else if cell < len(isSwept) && stillHolds(note[2], note[3], k.gauges[cell]) {
			isSwept[cell] = true
		}
	}
	k.candidates = map[string]bool{}
	for _, list := range lists {
		err := k.readDead(ctx, list)
		if err != nil {
			return err
		}
	}
	if k.Sweep || k.AcceptLoss || slices.Contains(isSwept, false) || len(k.candidates) >= maxGarbage/2 {
		k.candidates = nil
		return nil
	}
	k.result.FromTrash = true
	return k.eachExpired(ctx, k.takeExpired)
}

// stillHolds reports whether a sweep is recent, and every record that has left the trash since was seen by a collection.
func stillHolds(lapsed, began string, now *meta.Gauges) bool {
	at, err := strconv.ParseUint(began, 10, 64)
	return err == nil && lapsed == fmt.Sprint(now.Lapsed) && now.LeaseTime-at < uint64(sweepEvery.Milliseconds())
}

func (k *collector) readDead(ctx context.Context, list string) error {
	err := k.readNote(ctx, list, func(stored io.Reader) error {
		lines := bufio.NewScanner(stored)
		for len(k.candidates) < maxGarbage/2 && lines.Scan() {
			k.takeNoted(lines.Text())
		}
		return lines.Err()
	})
	switch {
	case errors.Is(err, fs.ErrNotExist): // another run has dealt with it
	case errors.Is(err, bufio.ErrTooLong): // a crash has left zeros
	case errors.Is(err, ErrCold) || errors.Is(err, ErrUnreadable):
		k.Sweep = true // that finds all that the list names
	default:
		return err
	}
	return nil
}

func (k *collector) takeNoted(line string) {
	name, digits, _ := strings.Cut(line, " ")
	k.takeCandidate(parseName(name))
	since, err := strconv.ParseUint(digits, 16, 64)
	other, isNoted := k.goneSince[name]
	if err == nil && len(digits) == 16 && k.candidates[name] && (!isNoted || since < other) {
		k.goneSince[name] = since
	}
}

func (k *collector) takeExpired(cell int, t *meta.Trashed) bool {
	if len(k.candidates) >= maxGarbage*3/4 {
		k.unread[cell] = t.TrashKey
		return false
	}
	k.takeCandidate(blobOf(contentsOf(&t.Attr)))
	return true
}

// takeCandidate leaves out the blobs of the cluster from whose backup this one was made.
func (k *collector) takeCandidate(o origin, isBlob bool) {
	if isBlob && o.cluster == k.cluster {
		k.candidates[strings.Clone(o.name)] = true
	}
}

// keep has the next run look again at a blob that this one could not remove.
// There is always room for one that has begun to wait, or in a crowd none might ever finish.
func (k *collector) keep(name string, since uint64) {
	if len(k.kept) <= maxNoted || k.goneSince[name] != longAgo {
		k.kept = append(k.kept, noted{name, since})
	}
}

// leaveNotes follows a run that has examined all that it set out to.
func (k *collector) leaveNotes(ctx context.Context) error {
	mustSweep := len(k.kept) > maxNoted || !k.result.FromTrash && k.result.Examined < smallStore
	if mustSweep {
		return k.leaveOnlyTimes(ctx)
	}
	err := k.noteDead(ctx, k.kept)
	if k.result.FromTrash {
		k.oldNotes = slices.DeleteFunc(k.oldNotes, isSweepNote)
	} else {
		for cell, g := range k.gauges {
			if err == nil {
				err = k.putEmpty(ctx, fmt.Sprintf("%s/swept-%d-%d-%d-%s", cellsDir(k.cluster), cell, g.Lapsed, g.LeaseTime, rand.Text()[:8]))
			}
		}
	}
	if err != nil {
		return err
	}
	return k.removeNotes(ctx)
}

// leaveOnlyTimes is for a run whose next will sweep. That finds every blob, but not how long it has waited, which matters once records have lapsed.
func (k *collector) leaveOnlyTimes(ctx context.Context) error {
	if !slices.ContainsFunc(k.gauges, func(g *meta.Gauges) bool { return g.Lapsed != 0 }) {
		return k.removeNotes(ctx)
	}
	timed := slices.DeleteFunc(k.kept, func(blob noted) bool { return blob.since == unknownTime })
	// Those that have waited longest come first, and those that no longer wait last.
	rank := func(blob noted) uint64 { return cmp.Or(blob.since, unknownTime) }
	slices.SortFunc(timed, func(a, b noted) int { return cmp.Compare(rank(a), rank(b)) })
	err := k.noteDead(ctx, timed[:min(len(timed), maxNoted)])
	if err != nil {
		return err
	}
	return k.removeNotes(ctx)
}

func (k *collector) removeNotes(ctx context.Context) error {
	for _, name := range k.oldNotes {
		err := k.discard(ctx, name)
		if err != nil {
			return err
		}
	}
	return nil
}
