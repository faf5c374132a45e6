package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// A file that was saved by a rename looks like a new one once the record of the file that it replaced is gone.
// So a drop notes, in an attribute of the root, in which directories it took removals, and Undelete doubts the new files there.

const (
	droppedXattr = meta.OwnXattrPrefix + "dropped"
	// shownDroppedXattr is the same note for users. Unlike the first, it cannot be written while the root is locked.
	shownDroppedXattr = meta.ShownXattrPrefix + "dropped"
	// unfinishedDrops are told apart, and dropLead is how far ahead each one's note reaches, so that it is seldom written.
	unfinishedDrops = 8
	dropLead        = time.Minute
	// notedDirectories fit in an attribute.
	notedDirectories = 500
)

// droppedNote has the time of the latest removal whose record was dropped.
type droppedNote struct {
	// Latest is by directory. Elsewhere stands for those that found no room, which are the earliest.
	Latest    map[uint64]int64 `json:"latest"`
	Elsewhere int64            `json:"elsewhere,omitempty"`
	// Unfinished has a time for each drop that is under way or was killed, up to which it may have taken removals anywhere.
	Unfinished map[string]int64 `json:"unfinished,omitempty"`
}

func (n *droppedNote) latestIn(dir uint64) int64 {
	latest := max(n.Latest[dir], n.Elsewhere)
	for _, at := range n.Unfinished {
		latest = max(latest, at)
	}
	return latest
}

func (n *droppedNote) add(dir uint64, at int64) {
	n.Latest[dir] = max(n.Latest[dir], at)
	if len(n.Latest) > 2*notedDirectories {
		n.trim()
	}
}

func (n *droppedNote) trim() {
	dirs := slices.SortedFunc(maps.Keys(n.Latest), func(a, b uint64) int { return cmp.Compare(n.Latest[b], n.Latest[a]) })
	for _, dir := range dirs[min(len(dirs), notedDirectories):] {
		n.Elsewhere = max(n.Elsewhere, n.Latest[dir])
		delete(n.Latest, dir)
	}
	drops := slices.SortedFunc(maps.Keys(n.Unfinished), func(a, b string) int { return cmp.Compare(n.Unfinished[b], n.Unfinished[a]) })
	for _, drop := range drops[min(len(drops), unfinishedDrops):] {
		n.Elsewhere = max(n.Elsewhere, n.Unfinished[drop])
		delete(n.Unfinished, drop)
	}
}

// readDropped takes one that cannot be decoded for none, which the next drop replaces.
func readDropped(ctx context.Context, bulk *client.Bulk, name string) (*droppedNote, error) {
	n := &droppedNote{Latest: map[uint64]int64{}, Unfinished: map[string]int64{}}
	reply, err := readRoot(ctx, bulk, meta.OpGetXattr, name)
	if err == nil {
		_ = json.Unmarshal([]byte(reply.Value), n)
	}
	if errors.Is(err, meta.NoAttribute) {
		err = nil
	}
	return n, err
}

// droppedIfKnown does without a first cell that is down.
func droppedIfKnown(ctx context.Context, c *client.Client) *droppedNote {
	ctx, cancel := context.WithTimeout(ctx, formerHomeTime)
	defer cancel()
	name := shownDroppedXattr
	if IsShownResults(c) {
		name = droppedXattr
	}
	n, _ := readDropped(ctx, c.Bulk(), name)
	return n
}

// dropNoter keeps one drop's part of the cluster's note.
type dropNoter struct {
	client *client.Client
	o      Observer
	id     string
	// chosen has the removals that the drop has chosen, and announced is its time among the unfinished.
	chosen    droppedNote
	announced int64
}

func newDropNoter(c *client.Client, o Observer) *dropNoter {
	return &dropNoter{client: c, o: o, id: rand.Text()[:8], chosen: droppedNote{Latest: map[uint64]int64{}}}
}

// choose comes before a removal's record is dropped, so that a kill leaves a note too.
func (d *dropNoter) choose(ctx context.Context, t *meta.Trashed) {
	d.chosen.add(t.Directory, t.Time)
	if t.Time > d.announced {
		d.announced = max(t.Time, time.Now().UnixNano()) + int64(dropLead)
		_ = d.change(ctx, func(n *droppedNote) { n.Unfinished[d.id] = d.announced }) // finish tells of a failure that lasts
	}
}

// finish says where the drop has been, even if it has been stopped.
func (d *dropNoter) finish(ctx context.Context) {
	if d.announced == 0 {
		return
	}
	err := d.change(context.WithoutCancel(ctx), func(n *droppedNote) {
		delete(n.Unfinished, d.id)
		n.Elsewhere = max(n.Elsewhere, d.chosen.Elsewhere)
		for dir, at := range d.chosen.Latest {
			n.add(dir, at)
		}
	})
	if err != nil {
		warn(d.o, fmt.Errorf("undelete may not know of this drop, and take a file that replaced a dropped one for new: %w", err))
	}
}

func (d *dropNoter) change(ctx context.Context, change func(*droppedNote)) error {
	ctx, cancel := context.WithTimeout(ctx, lastNoteTime)
	defer cancel()
	session, err := d.client.OpenSession(ctx, time.Minute)
	if err != nil {
		return err
	}
	defer session.Close(ctx) // it expires otherwise
	bulk := session.Bulk()
	_, err = changeRootXattr(ctx, bulk, droppedXattr, func() (any, error) {
		n, err := readDropped(ctx, bulk, droppedXattr)
		change(n)
		n.trim()
		return n, err
	})
	if err == nil {
		_, err = changeRootXattr(ctx, bulk, shownDroppedXattr, func() (any, error) { return readDropped(ctx, bulk, droppedXattr) })
	}
	return err
}
