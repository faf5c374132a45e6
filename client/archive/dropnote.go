package archive

import (
	"cmp"
	"context"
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
	// notedDirectories fit in an attribute.
	notedDirectories = 500
)

// droppedNote has the time of the latest removal whose record was dropped.
type droppedNote struct {
	// Latest is by directory. Elsewhere stands for those that found no room, which are the earliest.
	Latest    map[uint64]int64 `json:"latest"`
	Elsewhere int64            `json:"elsewhere,omitempty"`
}

func (n *droppedNote) latestIn(dir uint64) int64 { return max(n.Latest[dir], n.Elsewhere) }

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
}

// readDropped takes one that cannot be decoded for none, which the next drop replaces.
func readDropped(ctx context.Context, bulk *client.Bulk) (*droppedNote, error) {
	n := new(droppedNote)
	reply, err := readRoot(ctx, bulk, meta.OpGetXattr, droppedXattr)
	if err == nil {
		_ = json.Unmarshal([]byte(reply.Value), n)
	}
	if errors.Is(err, meta.NoAttribute) {
		err = nil
	}
	return n, err
}

// droppedIfKnown does without a first cell that is down. A user is shown nothing.
func droppedIfKnown(ctx context.Context, c *client.Client) *droppedNote {
	ctx, cancel := context.WithTimeout(ctx, formerHomeTime)
	defer cancel()
	n, _ := readDropped(ctx, c.Bulk())
	return n
}

// keep adds the note to the cluster's, even if the drop has been stopped.
func (n *droppedNote) keep(ctx context.Context, c *client.Client, o Observer) {
	if len(n.Latest) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastNoteTime)
	defer cancel()
	session, err := c.OpenSession(ctx, time.Minute)
	if err == nil {
		defer session.Close(ctx) // it expires otherwise
		err = n.write(ctx, session.Bulk())
	}
	if err != nil {
		warn(o, fmt.Errorf("undelete will not know of this drop, and may take a file that replaced a dropped one for new: %w", err))
	}
}

func (n *droppedNote) write(ctx context.Context, bulk *client.Bulk) error {
	_, err := changeRootXattr(ctx, bulk, droppedXattr, func() (any, error) {
		kept, err := readDropped(ctx, bulk)
		n.Elsewhere = max(n.Elsewhere, kept.Elsewhere)
		for dir, at := range kept.Latest {
			n.add(dir, at)
		}
		n.trim()
		return n, err
	})
	return err
}
