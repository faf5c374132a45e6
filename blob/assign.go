package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/meta"
)

var (
	// ErrNoStore says that no administrator has named a store for this cluster.
	ErrNoStore = errors.New("the cluster names no store of contents")
	// ErrWrongStore says that a folder or bucket lacks the marker that the cluster names.
	ErrWrongStore = errors.New("is not the store of this cluster")
	// ErrIncomplete says that a folder or bucket lacks a blob that a file points at.
	ErrIncomplete = errors.New("lacks the contents of a file")
	// ErrClosed says that an Assign is under way, or was killed.
	ErrClosed = errors.New("the store of contents is being replaced")
	// ErrMoved says that the cluster runs elsewhere than when it was given its store.
	ErrMoved = errors.New("the cluster's folder has been copied or moved")
	// ErrOtherFounding says that a folder or bucket has blobs from a cell that was founded apart from this one, or came further.
	ErrOtherFounding = errors.New("holds contents that the cluster has forgotten")

	errOvertaken = errors.New("another command has set the store meanwhile")
)

func markerOf(cluster, id string) string { return cluster + "/store-" + id }

// reach returns the store as it would be at an address. It makes and checks nothing.
func reach(ctx context.Context, c *client.Client, id, where string) (s *Store, err error) {
	s = &Store{client: c, cluster: clusterOf(c), id: id, where: where, eras: map[int]era{}, tracers: map[int]*tracer{}}
	if bucketForm.MatchString(where) {
		s.backend, err = openBucket(ctx, where)
	} else {
		s.where, err = filepath.Abs(where)
		if err == nil {
			s.backend, err = openFolder(s.where)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store of contents: %w", err)
	}
	return s, nil
}

// presentAssignment returns the first cell's, which speaks for the cluster. While that is down, any other's will do.
// They differ only during an Assign, and each save asks its own cell again.
func presentAssignment(ctx context.Context, c *client.Client) (assignment, error) {
	value, err := c.RootXattr(ctx, meta.StoreXattr)
	a, err := parseAssignment(c, value, err)
	if err == nil && a.ID == "" {
		err = ErrNoStore // the first Assign did not finish
	}
	return a, err
}

// Where returns the address of the cluster's store.
func Where(ctx context.Context, c *client.Client) (string, error) {
	a, err := presentAssignment(ctx, c)
	return a.Where, err
}

// Open opens the store that the cluster names. If this machine reaches it at another address than
// the cluster's, where gives that; otherwise it is empty. The client must stay open while blobs are put.
func Open(ctx context.Context, c *client.Client, where string) (*Store, error) {
	a, err := presentAssignment(ctx, c)
	if err == nil {
		err = a.checkOpen()
	}
	if err != nil {
		return nil, err
	}
	return a.open(ctx, c, where)
}

func (a assignment) open(ctx context.Context, c *client.Client, where string) (*Store, error) {
	s, err := reach(ctx, c, a.ID, cmp.Or(where, a.Where))
	if err == nil {
		err = s.checkMarker(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster keeps its contents in %s", err, a.Where)
	}
	return s, nil
}

func (s *Store) checkMarker(ctx context.Context) error {
	marker := markerOf(s.cluster, s.id)
	err := s.find(ctx, marker)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w: it lacks the marker %s", s.where, ErrWrongStore, marker)
	}
	return err
}

// askAssignment asks an inode's own cell, so that a save needs no other.
func (s *Store) askAssignment(ctx context.Context, inode uint64) (assignment, error) {
	cell := meta.CellOf(inode)
	return s.questionsFor(cell).assignment.ask(ctx, func(ctx context.Context) (assignment, error) {
		return assignmentOrNone(ctx, s.client, cell)
	})
}

// checkAssigned fails unless this is still the store of an inode's cell.
func (s *Store) checkAssigned(ctx context.Context, inode uint64) error {
	a, err := s.askAssignment(ctx, inode)
	switch {
	case errors.Is(err, meta.NotFound):
		return nil // the client knows no such cell, so it can point no file there at the blob
	case err != nil:
		// The code is about the root, and must not pass for an answer about the file.
		return errors.New(err.Error())
	case a.ID != "" && a.ID != s.id: // a cell that was added has none until the next Assign
		return fmt.Errorf("%s %w any longer, which is now %s", s.where, ErrWrongStore, a.Where)
	}
	return a.checkOpen()
}

// Requirement says what Assign asks of a store.
type Requirement int

// The requirements.
const (
	// RequireContents refuses a store that lacks any blob that a file points at, or has it damaged.
	RequireContents Requirement = iota
	// RequireNothing is for a cluster that has lost some contents for good.
	RequireNothing
)

// Assign makes a folder that exists, or an S3 bucket named as https://HOST/BUCKET[/PREFIX], the
// cluster's store. It is for administrators, and copies nothing. It is also their word that a
// cluster which has moved is the only one to use that store.
func Assign(ctx context.Context, c *client.Client, where string, requirement Requirement) error {
	cells, err := surveyCells(ctx, c)
	if err != nil {
		return err
	}
	next, err := reach(ctx, c, rand.Text(), where)
	if err == nil {
		err = next.checkPast(ctx, cells)
	}
	if err != nil {
		return err
	}
	// Without a former store within reach, there is no marker to take. That of a copy is the original's.
	former, _ := cells[0].open(ctx, c, "")
	if cells[0].ID == "" || slices.ContainsFunc(cells, (*cell).hasMoved) {
		former = nil
	}
	in := &inspection{client: c, next: next, verified: map[string]bool{}, clusters: map[string]bool{next.cluster: true}}
	if requirement == RequireNothing {
		err = in.findOriginals(ctx)
	}
	if err != nil {
		return err
	}
	if former != nil && former.where == next.where {
		// It may be a copy that has been put in the former's place, marker and all.
		if requirement == RequireContents {
			err = in.checkTree(ctx)
		}
		if err != nil {
			return err
		}
		return errors.Join(in.warnOriginals(ctx, cells), former.enrol(ctx, cells))
	}
	in.former = former
	err = in.replace(ctx, cells, requirement)
	if err != nil {
		return err
	}
	// A copy of the former store has its marker too.
	marker := markerOf(next.cluster, cells[0].ID)
	err = next.remove(ctx, marker)
	if former != nil {
		err = errors.Join(err, former.remove(ctx, marker))
	}
	if err != nil {
		return fmt.Errorf("the store is now %s and no longer %s, but: %w", next.where, cells[0].Where, err)
	}
	return nil
}

// replace closes the former store, so that the next can be seen to lack nothing, and then records
// that. The first cell is closed first and opened last, so a second Assign finds what a first has left.
func (in *inspection) replace(ctx context.Context, cells []*cell, requirement Requirement) (err error) {
	next := in.next
	if requirement == RequireContents {
		err = in.checkTree(ctx)
	}
	if err == nil {
		err = next.prepare(ctx, next.cluster)
	}
	if err != nil {
		return err
	}
	err = in.close(ctx, cells)
	if err == nil && requirement == RequireContents && cells[0].ID != "" {
		err = in.checkTree(ctx)
	}
	if err == nil && requirement == RequireContents {
		err = in.checkFormer(ctx, len(cells))
	}
	if err == nil && len(in.verified) > 0 {
		err = next.sync()
	}
	if err == nil {
		err = in.warnOriginals(ctx, cells)
	}
	if err == nil {
		err = next.mark(ctx, markerOf(next.cluster, next.id))
	}
	if err != nil {
		return errors.Join(err, in.reopen(context.WithoutCancel(ctx), cells))
	}
	for _, k := range slices.Backward(cells) {
		err = next.record(ctx, k, func(a *assignment) bool { return a.Closing == next.id })
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) close(ctx context.Context, cells []*cell) error {
	for _, k := range cells {
		err := update(ctx, in.client, k.index, func(a *assignment) error {
			if a.ID != k.ID {
				return errOvertaken
			}
			a.Closing = in.next.id
			a.Founding = cmp.Or(a.Founding, rand.Text())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) reopen(ctx context.Context, cells []*cell) (err error) {
	for _, k := range slices.Backward(cells) {
		err = errors.Join(err, update(ctx, in.client, k.index, func(a *assignment) error {
			if a.Closing == in.next.id {
				a.Closing = k.Closing
			}
			return nil
		}))
	}
	return err
}

// enrol records a store that the cluster has already in some of its cells, and disturbs no save.
func (s *Store) enrol(ctx context.Context, cells []*cell) error {
	err := s.prepare(ctx, s.cluster)
	for _, k := range slices.Backward(cells) {
		if err == nil {
			err = s.record(ctx, k, func(a *assignment) bool { return a.ID == k.ID && a.Closing == k.Closing })
		}
	}
	return err
}

// record gives a cell the store, if its assignment is as expected, and then has the store bear the marker of the cell's founding.
func (s *Store) record(ctx context.Context, k *cell, expected func(*assignment) bool) error {
	if k.hasTrash {
		err := s.MarkTrash(ctx, k.index)
		if err != nil {
			return err
		}
	}
	var founding string
	err := update(ctx, s.client, k.index, func(a *assignment) error {
		if !expected(a) {
			return errOvertaken
		}
		founding = cmp.Or(a.Founding, rand.Text())
		*a = assignment{Where: s.where, Cluster: s.cluster, ID: s.id, Founding: founding, Home: k.now, Salt: a.Salt}
		if k.hasTrash {
			a.drawSalt()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.mark(ctx, s.foundingMarker(k.index, founding))
}

// mark makes an empty blob, unless it exists.
func (s *Store) mark(ctx context.Context, name string) error {
	err := s.find(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.putEmpty(ctx, name)
}

func (s *Store) putEmpty(ctx context.Context, name string) error {
	return s.put(ctx, name, io.NewSectionReader(strings.NewReader(""), 0, 0))
}

// Resume is for whoever has just started a cluster, as its administrator. If the cluster has moved, it closes the
// store to every client and fails with ErrMoved. Otherwise it gives the store to the cells that do not know it yet.
// It fails with ErrOtherFounding if the latest save that the store knows of is one that a cell has forgotten.
func Resume(ctx context.Context, c *client.Client) error {
	_, err := presentAssignment(ctx, c)
	if err != nil {
		return err
	}
	cells, err := surveyCells(ctx, c)
	if err != nil {
		return err
	}
	moved := slices.ContainsFunc(cells, (*cell).hasMoved)
	err = checkAtStart(ctx, c, cells)
	var unknown []*cell
	for _, k := range cells {
		if k.Founding == "" || k.ID == "" {
			unknown = append(unknown, k)
		}
		if k.Moved == moved && !k.showsSecret {
			continue
		}
		err = errors.Join(err, update(ctx, c, k.index, func(a *assignment) error {
			a.Moved = moved
			a.Founding = cmp.Or(a.Founding, rand.Text())
			return nil
		}))
	}
	if moved {
		return errors.Join(fmt.Errorf("%w, so %s may be the original's", ErrMoved, cells[0].Where), err)
	}
	if err != nil || len(unknown) == 0 {
		return err
	}
	s, err := Open(ctx, c, "")
	if err == nil {
		err = s.checkPast(ctx, cells)
	}
	if err != nil {
		return err
	}
	return s.enrol(ctx, unknown)
}
