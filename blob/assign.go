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
	s = &Store{client: c, cluster: clusterOf(c), id: id, where: where, tracers: map[int]*tracer{}, unconfirmed: map[string]*string{}}
	s.latest = map[uint64]*meta.Attr{}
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

// CheckOpen fails with ErrClosed or ErrMoved if the cluster lets nobody save for one of those reasons. It does not reach the store.
func CheckOpen(ctx context.Context, c *client.Client) error {
	a, err := assignmentOrNone(ctx, c, 0)
	if err != nil {
		return err
	}
	return a.checkOpen()
}

// Open opens the store that the cluster names. If this machine reaches it at another address than
// the cluster's, where gives that; otherwise it is empty. The client must stay open while blobs are put.
// A user is refused with ErrStrongKeys if her keys can destroy contents.
func Open(ctx context.Context, c *client.Client, where string) (*Store, error) {
	s, err := OpenReadOnly(ctx, c, where)
	if err != nil {
		return nil, err
	}
	// A store that takes no writes must still be read. The trial is then repeated before the first save.
	trying, cancel := context.WithTimeout(ctx, announceTime)
	defer cancel()
	err = s.tryOwnKeys(trying)
	if errors.Is(err, ErrStrongKeys) {
		return nil, err
	}
	return s, nil
}

// OpenReadOnly is Open for a caller that only reads, and so tries no keys. If the store takes them, it still leaves
// the traces by which a collection in another history of the cluster knows to spare what this one reads.
func OpenReadOnly(ctx context.Context, c *client.Client, where string) (*Store, error) {
	s, err := OpenUnnoticed(ctx, c, where)
	if err == nil {
		err = s.announce(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// OpenUnnoticed is Open for a caller that looks at the store itself, and needs no contents. It writes nothing there.
func OpenUnnoticed(ctx context.Context, c *client.Client, where string) (*Store, error) {
	a, err := presentAssignment(ctx, c)
	if err == nil {
		err = a.checkOpen()
	}
	if err != nil {
		return nil, err
	}
	s, err := a.open(ctx, c, where)
	if err != nil {
		return nil, err
	}
	_, isBucket := s.backend.(*bucket)
	s.hasUntriedKeys.Store(isBucket && !c.IsAdmin())
	return s, nil
}

func (a assignment) open(ctx context.Context, c *client.Client, where string) (*Store, error) {
	s, err := reach(ctx, c, a.ID, cmp.Or(where, a.Where))
	if err == nil {
		s.firstEdition, s.policy = a.Edition, a.Policy
		if where != "" {
			s.assigned = a.Where
		}
		err = s.checkMarker(ctx, cmp.Or(a.Edition, a.ID))
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster keeps its contents in %s", err, a.Where)
	}
	s.locateBy(ctx, a)
	return s, nil
}

func (s *Store) checkMarker(ctx context.Context, id string) error {
	marker := markerOf(s.cluster, id)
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

// ownAssignment returns that of an inode's cell, and fails unless this is still its store.
func (s *Store) ownAssignment(ctx context.Context, inode uint64) (assignment, error) {
	a, err := s.askAssignment(ctx, inode)
	switch {
	case errors.Is(err, meta.NotFound):
		return a, nil // the client knows no such cell, so it can point no file there at the blob
	case err == nil && a.ID == "" && meta.CellOf(inode) != 0:
		a, err = s.askAssignment(ctx, meta.Root) // a cell that was added has none until the next Assign
	}
	switch {
	case err != nil:
		// The code is about the root, and must not pass for an answer about the file.
		return a, fmt.Errorf("%w: %v", ErrNoAnswer, err)
	case a.ID != "" && a.ID != s.id:
		return a, fmt.Errorf("%s %w any longer, which is now %s", s.where, ErrWrongStore, a.Where)
	}
	return a, nil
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

// AssignOptions say how AssignWith works.
type AssignOptions struct {
	Requirement Requirement
	// AcceptPlain lets a bucket take a folder's place although the folder's blobs are not encrypted.
	AcceptPlain bool
	// UserProfile names the AWS profile with a user's keys, which are then tried on a bucket. A deployment's needs that or TrustPolicy.
	UserProfile string
	// TrustPolicy accepts a bucket with no user's keys tried. A user's own may then replace and remove objects whose versions it keeps.
	TrustPolicy bool
	// Census visits every file that the cells have at some moment after the call. Without it the tree is walked,
	// and only a former store within reach shows the files that have no name or are being moved.
	Census func(ctx context.Context, visit func(*meta.Attr)) error
	// Warn, unless nil, is told of what could not be checked, and of each bad blob that is accepted because it is as bad in the former store.
	Warn func(text string)
}

// Assign makes a folder that exists, or an S3 bucket named as https://HOST/BUCKET[/PREFIX], the
// cluster's store. It is for administrators, and copies nothing. It removes nothing from any store,
// not even a marker, since the cluster may be a copy whose original still uses that.
func Assign(ctx context.Context, c *client.Client, where string, requirement Requirement) error {
	return AssignWith(ctx, c, where, AssignOptions{Requirement: requirement})
}

// AssignWith is Assign with all its options.
func AssignWith(ctx context.Context, c *client.Client, where string, options AssignOptions) error {
	if options.Warn == nil {
		options.Warn = func(string) {}
	}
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
	in := &inspection{AssignOptions: options, client: c, next: next, clusters: map[string]bool{next.cluster: true}}
	defer in.verified.close()
	in.leavesFolder = cells[0].namesFolder
	former := in.reachFormer(ctx, cells[0].assignment)
	moved := slices.ContainsFunc(cells, (*cell).hasMoved)
	// The former store of a copy is the original's, and has gone its own way. One of an older edition is a disk that was replaced.
	if !moved && former != nil && former.where != next.where {
		err = former.checkMarker(ctx, cmp.Or(cells[0].Edition, former.id))
		if err == nil {
			in.former = former
		} else if !errors.Is(err, ErrWrongStore) {
			return err
		}
	}
	err = in.checkPolicy(ctx, cells[0]) // it is quick, and the contents may take days
	if err == nil {
		err = in.checkFirst(ctx)
	}
	if err == nil {
		err = next.prepare(ctx, next.cluster)
	}
	switch {
	case err != nil:
		return err
	case !moved && former != nil && former.where == next.where:
		err = in.renew(ctx, former, cells)
	default:
		err = in.replace(ctx, former, cells)
	}
	if err != nil || cells[0].ID == "" {
		return err
	}
	return next.announce(ctx) // a copy lacks the traces that were left since it was made
}

// reachFormer takes any edition. It returns nil for a store that is out of reach, which may be why it is being replaced.
func (in *inspection) reachFormer(ctx context.Context, a assignment) *Store {
	if a.ID == "" {
		return nil
	}
	a.Edition = ""
	former, err := a.open(ctx, in.client, "")
	if err != nil && a.Where != in.next.where && in.Requirement == RequireContents {
		in.Warn(fmt.Sprintf("the former store is out of reach, so what only another history of the cluster needs is not checked: %v", err))
	}
	return former
}

// checkFirst does most of the reading before any save is disturbed, and before anything that lasts is made in the next store.
func (in *inspection) checkFirst(ctx context.Context) error {
	if in.Requirement == RequireNothing {
		return in.findOriginals(ctx)
	}
	err := in.checkTree(ctx)
	if err != nil {
		return err
	}
	return in.checkTrash(ctx)
}

// renew is for the present address, where a copy may have been put in the store's place. Saves go on, under a new edition.
func (in *inspection) renew(ctx context.Context, present *Store, cells []*cell) error {
	edition := in.next.id
	err := present.mark(ctx, markerOf(present.cluster, edition))
	if err == nil {
		err = in.amend(ctx, cells, func(a *assignment) { a.Edition = edition })
	}
	if err == nil && in.Requirement == RequireContents {
		err = in.checkAll(ctx)
	}
	if err == nil {
		err = in.warnOriginals(ctx, cells)
	}
	if err != nil {
		return errors.Join(err, in.undo(context.WithoutCancel(ctx), cells))
	}
	present.firstEdition, present.policy = edition, in.next.policy
	for _, k := range cells {
		k.Edition = edition
	}
	return present.enrol(ctx, cells)
}

// replace closes the former store, which may be nil, so that the next can be seen to lack nothing, and then records
// that. The first cell is closed first and opened last, so a second Assign finds what a first has left.
func (in *inspection) replace(ctx context.Context, former *Store, cells []*cell) error {
	next := in.next
	err := in.amend(ctx, cells, func(a *assignment) { a.Closing = next.id })
	if err == nil {
		err = in.checkClosed(ctx, former, cells)
	}
	if err != nil {
		return errors.Join(err, in.undo(context.WithoutCancel(ctx), cells))
	}
	for _, k := range slices.Backward(cells) {
		err = next.record(ctx, k, func(a *assignment) bool { return a.Closing == next.id })
		if err != nil {
			return errors.Join(err, in.undoUnlessRecorded(context.WithoutCancel(ctx), cells))
		}
	}
	return nil
}

// checkClosed is the part of replace in which nothing is saved.
func (in *inspection) checkClosed(ctx context.Context, former *Store, cells []*cell) error {
	next := in.next
	err := next.mark(ctx, markerOf(next.cluster, next.id))
	if err != nil {
		return err
	}
	isApart, err := next.isApartFrom(ctx, former)
	if !isApart {
		in.former = nil
	}
	in.isFinal = true
	isNew := cells[0].ID == "" && in.verified.isEmpty() && in.gap == nil
	if err == nil && in.Requirement == RequireContents && !isNew {
		err = in.checkAll(ctx)
	}
	if err == nil && !isApart && slices.ContainsFunc(cells, func(k *cell) bool { return k.mayShare(k.now, next.where) }) {
		in.Warn("the cluster may be a copy whose original still uses " + next.where + ", so collect will spare all that was stored before it started here")
		err = next.announceCopy(ctx, cells)
	}
	if err != nil {
		return err
	}
	return in.warnOriginals(ctx, cells)
}

// isApartFrom reports whether another store, which may be nil, has its own marker and lacks this one's new one.
// Addresses cannot tell: a symlink, a bind mount or a second name of a host leads to the same store.
func (s *Store) isApartFrom(ctx context.Context, other *Store) (bool, error) {
	if other == nil {
		return false, nil
	}
	err := other.checkMarker(ctx, s.id)
	if !errors.Is(err, ErrWrongStore) {
		return false, err
	}
	return true, other.Reachable(ctx)
}

// amend changes the assignment of every cell, until undo or record.
func (in *inspection) amend(ctx context.Context, cells []*cell, change func(*assignment)) error {
	for _, k := range cells {
		err := update(ctx, in.client, k.index, func(a *assignment) error {
			if a.ID != k.ID {
				return errOvertaken
			}
			change(a)
			a.Founding = cmp.Or(a.Founding, rand.Text())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) undo(ctx context.Context, cells []*cell) (err error) {
	for _, k := range slices.Backward(cells) {
		err = errors.Join(err, update(ctx, in.client, k.index, func(a *assignment) error {
			if a.Closing == in.next.id {
				a.Closing = k.Closing
			}
			if a.Edition == in.next.id {
				a.Edition = k.Edition
			}
			return nil
		}))
	}
	return err
}

// undoUnlessRecorded reopens the former store only if no cell names the next. The last cell is the first to do so,
// and once it has been undone, no record that is still on its way can succeed there.
func (in *inspection) undoUnlessRecorded(ctx context.Context, cells []*cell) error {
	last := len(cells) - 1
	err := in.undo(ctx, cells[last:])
	if err != nil {
		return err
	}
	a, err := assignmentOrNone(ctx, in.client, cells[last].index)
	if err != nil || a.ID != cells[last].ID {
		return err
	}
	return in.undo(ctx, cells[:last])
}

// enrol records a store that the cluster has already in some of its cells, and disturbs no save.
func (s *Store) enrol(ctx context.Context, cells []*cell) error {
	err := s.prepare(ctx, s.cluster)
	for _, k := range slices.Backward(cells) {
		if err == nil {
			err = s.record(ctx, k, func(a *assignment) bool { return a.ID == k.ID && a.Edition == k.Edition && a.Closing == k.Closing })
		}
	}
	return err
}

// record gives a cell the store, if its assignment is as expected, and then has the store bear the marker of the cell's founding.
func (s *Store) record(ctx context.Context, k *cell, expected func(*assignment) bool) error {
	var founding string
	seen := s.place()
	err := update(ctx, s.client, k.index, func(a *assignment) error {
		if !expected(a) {
			return errOvertaken
		}
		founding = cmp.Or(a.Founding, rand.Text())
		*a = assignment{Where: s.where, Cluster: s.cluster, ID: s.id, Edition: s.firstEdition, Policy: s.policy, Marks: a.Marks, Founding: founding, Home: k.now, Salt: a.Salt}
		a.Salt, a.Place = cmp.Or(a.Salt, rand.Text()), seen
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
	return s.put(ctx, name, noData())
}

func noData() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }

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
	forgotten := checkAtStart(ctx, c, cells)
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
		return errors.Join(fmt.Errorf("%w, so %s may be the original's", ErrMoved, cells[0].Where), forgotten, err)
	}
	if err == nil {
		err = followPlace(ctx, c)
	}
	if err != nil || len(unknown) == 0 {
		return errors.Join(forgotten, err)
	}
	s, err := Open(ctx, c, "")
	if err == nil {
		err = s.checkPast(ctx, cells)
	}
	if err == nil {
		err = s.enrol(ctx, unknown)
	}
	return errors.Join(forgotten, err)
}
