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

// cell is what an administrator learns of one cell.
type cell struct {
	index int
	name  string
	assignment
	// now is where it runs.
	now       home
	recovered bool
}

const (
	// statusPatience is far longer than a gateway that is busy, or has just started, takes to describe its cell.
	statusPatience = 30 * time.Second
	statusPause    = 100 * time.Millisecond
	lineagePause   = 10 * time.Millisecond
	// startPatience is how long a start looks through the store.
	startPatience = 30 * time.Second
)

func surveyCell(ctx context.Context, c *client.Client, status *client.Status, index int) (*cell, error) {
	a, err := assignmentOrNone(ctx, c, index)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); err == nil; status, err = adminStatus(ctx, c) {
		shown := status.Cells[index]
		now := homeOf(shown)
		if len(now.Folders) > 0 {
			return &cell{index: index, name: shown.Name, assignment: a, now: now, recovered: shown.LostBelow != 0}, nil
		}
		if time.Since(began) > statusPatience {
			return nil, fmt.Errorf("the status does not say where %s runs", shown.Name)
		}
		time.Sleep(statusPause)
	}
	return nil, err
}

// checkAdmin asks for something that only an administrator may.
func checkAdmin(ctx context.Context, c *client.Client) error {
	_, err := c.Do(client.PassingRoot(ctx), &meta.Request{Op: meta.OpStat, As: new(meta.User)})
	return err
}

// adminStatus fails for any other caller, to whom it would not say where the cells run.
func adminStatus(ctx context.Context, c *client.Client) (*client.Status, error) {
	err := checkAdmin(ctx, c)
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

// cellsDir holds an empty blob for each cell, which is named after its index and its founding.
func cellsDir(cluster string) string { return cluster + "/cells" }

func (s *Store) foundingMarker(index int, founding string) string {
	return fmt.Sprintf("%s/%d-%s", cellsDir(s.cluster), index, founding)
}

// checkCollectable says why a cell's word on the store's blobs cannot be taken, if that is so.
func (s *Store) checkCollectable(ctx context.Context, k *cell) error {
	if k.hasMoved() {
		return fmt.Errorf("%w, so %s may be the original's", ErrMoved, s.where)
	}
	err := s.checkFounding(ctx, k)
	if err == nil {
		err = s.find(ctx, s.foundingMarker(k.index, k.Founding))
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && k.ID != s.id {
		return fmt.Errorf("%w for %s, which was added or upgraded since it was set", ErrNoStore, k.name)
	}
	if err != nil {
		return err
	}
	return k.checkOpen()
}

// trashMarker is no founding. Releases up to 0.6.0 left one in the store for each cell.
const trashMarker = "has-a-trash-so-use-a-newer-ledgerline"

// checkFounding refuses a store that another founding of the first cell has used. A later cell may begin again
// while the cluster lives on. Its former self is then another history, whose blobs are spared (lineage.go).
func (s *Store) checkFounding(ctx context.Context, k *cell) error {
	if k.index > 0 {
		return nil
	}
	for name, err := range s.list(ctx, cellsDir(s.cluster)) {
		if err != nil {
			return err
		}
		founding, isOfCell := strings.CutPrefix(name, s.foundingMarker(k.index, ""))
		if isOfCell && founding != k.Founding && founding != trashMarker && !markPartForm.MatchString(name) {
			return s.foreignError(k, name)
		}
	}
	return nil
}

func (s *Store) foreignError(k *cell, marker string) error {
	return fmt.Errorf("%s %w: %s does not know its marker %s", s.where, ErrOtherFounding, k.name, marker)
}

// checkPast refuses a store with the traces of any other founding of the cluster.
func (s *Store) checkPast(ctx context.Context, cells []*cell) error {
	err := s.checkFounding(ctx, cells[0])
	if err == nil && cells[0].Cluster == "" {
		return s.checkUnmarked(ctx, cells[0])
	}
	return err
}

// checkUnmarked is for a store that is older than the foundings' markers, and has only that of its assignment.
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

// checkAtStart tells of a rollback while the later data may still be found. It is only a
// warning, so a store that cannot be reached or is too large does not hold up the start.
func checkAtStart(ctx context.Context, c *client.Client, cells []*cell) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	s, err := reach(ctx, c, cells[0].ID, cells[0].Where)
	if err != nil {
		return nil
	}
	if s.Reachable(ctx) == nil {
		_ = s.announce(ctx) // every opening does so again
	}
	seen, _ := s.sight(ctx, s.list(ctx, s.cluster))
	for _, k := range cells {
		latest, hasSaved := seen[k.index].latestSave()
		// A recovery forgets its eras, and has told of its losses itself.
		if !hasSaved || latest == "" || k.recovered {
			continue
		}
		last := seen[k.index][sign{saved, latest}]
		l, _, err := s.traceLineage(ctx, c, k.index)
		if err == nil && !l.isOwn(latest, last.at) {
			return fmt.Errorf("%s %w: %s does not know of %s", s.where, ErrOtherFounding, k.name, last.name)
		}
	}
	return nil
}
