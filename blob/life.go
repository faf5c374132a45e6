package blob

import (
	"cmp"
	"context"
	"crypto/rand"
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
	// startPatience is how long a start looks through the store.
	startPatience = 30 * time.Second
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
	if cells[0].Cluster == "" {
		err := s.checkUnmarked(ctx, cells[0])
		if err != nil {
			return err
		}
	}
	return s.checkNumbers(ctx, c, cells)
}

// checkUnmarked is for a store that is older than the lives' markers, and has only that of its assignment.
func (s *Store) checkUnmarked(ctx context.Context, k *cell) error {
	for name, err := range s.list(ctx, s.cluster) {
		if err != nil {
			return err
		}
		if strings.HasPrefix(name, markerOf(s.cluster, "")) {
			return s.foreignError(k, name)
		}
	}
	return nil
}

// checkNumbers refuses a store with blobs of a later time. It goes on after the first, so that each cell notes one.
func (s *Store) checkNumbers(ctx context.Context, c *client.Client, cells []*cell) error {
	refusals := make([]error, len(cells))
	for name, err := range s.list(ctx, s.cluster) {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return errors.Join(append(refusals, err)...)
		}
		o, isBlob := parseLocator(name)
		index := meta.CellOf(o.inode)
		if isBlob && index < len(cells) && refusals[index] == nil {
			refusals[index] = s.checkDrawn(ctx, c, cells[index], name, o)
		}
	}
	return errors.Join(refusals...)
}

// checkDrawn refuses a blob with a number that its cell has not drawn, and has the cell note that.
func (s *Store) checkDrawn(ctx context.Context, c *client.Client, k *cell, locator string, o origin) error {
	drawn, err := k.hasDrawn(ctx, c, o)
	if drawn || err != nil {
		return err
	}
	err = update(ctx, c, k.index, func(a *assignment) error {
		a.Undrawn = locator
		a.Life = cmp.Or(a.Life, rand.Text())
		return nil
	})
	return errors.Join(s.undrawnError(k, locator), err)
}

// checkAtStart looks for blobs of a later time, before the cells have caught up with them. A store that
// cannot be reached or is too large must not hold up the start, and a collection looks again.
func checkAtStart(ctx context.Context, c *client.Client, cells []*cell) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	s, err := reach(ctx, c, cells[0].ID, cells[0].Where)
	if err == nil {
		err = s.checkNumbers(ctx, c, cells)
	}
	if errors.Is(err, ErrOtherLife) {
		return err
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
