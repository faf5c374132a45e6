package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// That a cell knows nothing of a blob's inode shows the blob to be dead only if this very cell made it. One that was
// founded again, a copy of it, and one whose disks were all rolled back know nothing of many that live.

// cell is what an administrator learns of one cell.
type cell struct {
	index int
	name  string
	assignment
	// now is where it runs.
	now home
	// drawn is a number that it has drawn, or 0 before the first question.
	drawn uint64
}

const (
	// statusPatience is far longer than a gateway that is busy, or has just started, takes to describe its cell.
	statusPatience = 30 * time.Second
	statusPause    = 100 * time.Millisecond
)

func surveyCell(ctx context.Context, c *client.Client, status *client.Status, index int) (*cell, error) {
	a, err := assignmentOrNone(ctx, c, index)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); err == nil; status, err = adminStatus(ctx, c) {
		now := homeOf(status.Cells[index])
		if len(now.Folders) > 0 {
			return &cell{index: index, name: status.Cells[index].Name, assignment: a, now: now}, nil
		}
		if time.Since(began) > statusPatience {
			return nil, fmt.Errorf("the status does not say where %s runs", status.Cells[index].Name)
		}
		time.Sleep(statusPause)
	}
	return nil, err
}

// adminStatus fails for any other caller, to whom it would not say where the cells run.
func adminStatus(ctx context.Context, c *client.Client) (*client.Status, error) {
	_, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, As: new(meta.User)})
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(statusPause) {
		status, err := c.Status(ctx)
		if err == nil || ctx.Err() != nil || time.Since(began) > statusPatience {
			return status, err
		}
	}
}

func surveyCells(ctx context.Context, c *client.Client) (cells []*cell, err error) {
	status, err := adminStatus(ctx, c)
	if err != nil {
		return nil, err
	}
	for index := range status.Cells {
		surveyed, err := surveyCell(ctx, c, status, index)
		if err != nil {
			return nil, err
		}
		cells = append(cells, surveyed)
	}
	return cells, nil
}

func (k *cell) hasMoved() bool { return k.hasMovedTo(k.now) }

// livesDir holds an empty blob for each cell, which is named after its index and its life.
func livesDir(cluster string) string { return cluster + "/cells" }

func (s *Store) lifeMarker(index int, life string) string {
	return fmt.Sprintf("%s/%d-%s", livesDir(s.cluster), index, life)
}

// checkCollectable says why a cell's word on the store's blobs cannot be taken, if that is so.
func (s *Store) checkCollectable(ctx context.Context, k *cell) error {
	switch {
	case k.hasMoved():
		return fmt.Errorf("%w, so %s may be the original's", ErrMoved, s.where)
	case k.Undrawn != "":
		return s.undrawnError(k, k.Undrawn)
	}
	err := s.checkLife(ctx, k)
	if err == nil {
		err = s.find(ctx, s.lifeMarker(k.index, k.Life))
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && k.ID != s.id {
		return fmt.Errorf("%w for %s, which was added or upgraded since it was set", ErrNoStore, k.name)
	}
	if err != nil {
		return err
	}
	return k.checkOpen()
}

// checkLife refuses a store that another life of a cell has used.
func (s *Store) checkLife(ctx context.Context, k *cell) error {
	for name, err := range s.list(ctx, livesDir(s.cluster)) {
		if err != nil {
			return err
		}
		if strings.HasPrefix(name, s.lifeMarker(k.index, "")) && name != s.lifeMarker(k.index, k.Life) {
			return s.foreignError(k, name)
		}
	}
	return nil
}

func (s *Store) foreignError(k *cell, marker string) error {
	return fmt.Errorf("%s %w: %s does not know its marker %s", s.where, ErrOtherLife, k.name, marker)
}

func (s *Store) undrawnError(k *cell, locator string) error {
	return fmt.Errorf("%s %w: %s had not drawn the numbers of %s", s.where, ErrOtherLife, k.name, locator)
}

// checkPast refuses a store with the traces of any other life, or of a later time, of some cells.
func (s *Store) checkPast(ctx context.Context, c *client.Client, cells []*cell) error {
	for _, k := range cells {
		err := s.checkLife(ctx, k)
		if err != nil {
			return err
		}
	}
	for name, err := range s.list(ctx, s.cluster) {
		if err != nil {
			return err
		}
		// A store that is older than the lives' markers has only this one.
		if strings.HasPrefix(name, markerOf(s.cluster, "")) && cells[0].Cluster == "" {
			return s.foreignError(cells[0], name)
		}
		o, isBlob := parseLocator(name)
		if !isBlob || meta.CellOf(o.inode) >= len(cells) {
			continue
		}
		k := cells[meta.CellOf(o.inode)]
		drawn, err := k.hasDrawn(ctx, c, o)
		if err != nil {
			return err
		}
		if !drawn {
			return s.undrawnError(k, name)
		}
	}
	return nil
}

// hasDrawn reports whether the cell has come as far as the numbers of a blob that exists already.
func (k *cell) hasDrawn(ctx context.Context, c *client.Client, o origin) (bool, error) {
	highest := max(o.inode&meta.MaxNumber, o.version&meta.MaxNumber)
	if highest < k.drawn {
		return true, nil
	}
	// A session takes the next number. Among several cells it is opened by its first write, and this one must fail.
	session, err := c.OpenSession(ctx, sessionTTL)
	if err != nil {
		return false, err
	}
	defer session.Close(ctx) // it expires otherwise
	_, err = session.Do(ctx, &meta.Request{Op: meta.OpSetAttr, At: rootOf(k.index), IfInode: meta.InCell(k.index, meta.MaxNumber)})
	if session.ID() == 0 {
		return false, err
	}
	k.drawn = session.ID() & meta.MaxNumber
	return highest < k.drawn, nil
}
