package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"time"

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
)

// assignTTL is how long an Assign that was killed leaves its session behind.
const assignTTL = 15 * time.Second

// assignment is what the cluster knows of its store. It is kept in the root's
// meta.StoreXattr, so it is voted on, and only an administrator can change it.
type assignment struct {
	Where string `json:"where"`
	// Cluster tells the cluster that made the assignment from one restored from
	// its backup, which must not go on to use a store that the first one collects.
	Cluster string `json:"cluster"`
	// ID is new for each assignment, so that neither a former store nor a copy of one passes for the present one.
	ID string `json:"id"`
}

var idForm = regexp.MustCompile(`^[A-Z2-7]+$`)

func clusterOf(c *client.Client) string {
	fingerprint := c.Cluster()
	return hex.EncodeToString(fingerprint[:8])
}

func readAssignment(ctx context.Context, c *client.Client) (a assignment, err error) {
	text, err := c.GetXattr(ctx, "/", meta.StoreXattr)
	if errors.Is(err, meta.NoAttribute) {
		return a, ErrNoStore
	}
	if err != nil {
		return a, fmt.Errorf("asking the root for the cluster's store: %w", err)
	}
	err = json.Unmarshal([]byte(text), &a)
	switch {
	case err != nil || !idForm.MatchString(a.ID):
		return a, fmt.Errorf("%w that this program can read", ErrNoStore)
	case a.Cluster != clusterOf(c):
		return a, fmt.Errorf("%w, since it was restored from a cluster whose store was %s", ErrNoStore, a.Where)
	}
	return a, nil
}

// reach returns the store as it would be at an address. It makes and checks nothing.
func (a assignment) reach(ctx context.Context, where string) (s *Store, err error) {
	s = &Store{cluster: a.Cluster, where: where, marker: a.Cluster + "/store-" + a.ID}
	if strings.Contains(where, "://") {
		s.backend, err = openBucket(ctx, where)
	} else {
		s.where, err = filepath.Abs(where)
		s.backend = &folder{path: s.where}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store of contents: %w", err)
	}
	return s, nil
}

// Where returns the address of the cluster's store.
func Where(ctx context.Context, c *client.Client) (string, error) {
	a, err := readAssignment(ctx, c)
	return a.Where, err
}

// Open opens the store that the cluster names. If this machine reaches it at
// another address than the cluster's, where gives that; otherwise it is empty.
func Open(ctx context.Context, c *client.Client, where string) (*Store, error) {
	a, err := readAssignment(ctx, c)
	if err != nil {
		return nil, err
	}
	s, err := a.reach(ctx, cmp.Or(where, a.Where))
	if err == nil {
		err = s.checkMarker(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster keeps its contents in %s", err, a.Where)
	}
	return s, nil
}

func (s *Store) checkMarker(ctx context.Context) error {
	err := s.find(ctx, s.marker)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w: it lacks the marker %s", s.where, ErrWrongStore, s.marker)
	}
	return err
}

// Requirement says what Assign asks of a store.
type Requirement int

// The requirements.
const (
	// RequireContents refuses a store that lacks any blob that a file points at.
	RequireContents Requirement = iota
	// RequireNothing is for a cluster that has lost some contents for good.
	RequireNothing
)

// Assign makes a folder that exists, or an S3 bucket named as
// https://HOST/BUCKET[/PREFIX], the cluster's store. It is for administrators,
// and copies nothing. If it can reach the former store it takes the marker from
// that, so that whoever still has it open can write no more.
func Assign(ctx context.Context, c *client.Client, where string, requirement Requirement) error {
	// Setting the attribute would fail too, but only after the store had been touched.
	_, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, As: new(meta.User)})
	if err != nil {
		return err
	}
	next := assignment{Cluster: clusterOf(c), ID: rand.Text()}
	s, err := next.reach(ctx, where)
	if err != nil {
		return err
	}
	next.Where = s.where
	// Without a former store within reach, there is no marker to take.
	former, _ := Open(ctx, c, "")
	if former != nil && former.where == s.where {
		return s.prepare(ctx, s.cluster)
	}
	err = s.check(ctx, c, requirement)
	if err == nil {
		err = s.mark(ctx)
	}
	if err == nil {
		err = next.record(ctx, c)
	}
	if err != nil || former == nil {
		return err
	}
	// A copy of the former store has its marker too. Files may have been saved
	// in the former store since the first check.
	err = errors.Join(former.remove(ctx, former.marker), s.remove(ctx, former.marker), s.check(ctx, c, requirement))
	if err != nil {
		return fmt.Errorf("the store is now %s and no longer %s, but: %w", s.where, former.where, err)
	}
	return nil
}

func (s *Store) check(ctx context.Context, c *client.Client, requirement Requirement) error {
	if requirement == RequireNothing {
		return nil
	}
	return walk(ctx, c, func(name string, file *meta.Attr) error {
		_, isBlob := parseLocator(file.Locator)
		if !isBlob {
			return nil
		}
		err := s.find(ctx, file.Locator)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s %w: %q, inode %d, points at %s", s.where, ErrIncomplete, name, file.Inode, file.Locator)
		}
		return err
	})
}

func (s *Store) mark(ctx context.Context) error {
	err := s.prepare(ctx, s.cluster)
	if err != nil {
		return err
	}
	return s.put(ctx, s.marker, io.NewSectionReader(strings.NewReader(""), 0, 0))
}

func (a assignment) record(ctx context.Context, c *client.Client) error {
	text, err := json.Marshal(a)
	if err != nil {
		return err
	}
	session, err := c.OpenSession(ctx, assignTTL)
	if err != nil {
		return err
	}
	_, err = session.Do(ctx, &meta.Request{Op: meta.OpSetXattr, Name: meta.StoreXattr, Value: string(text), As: new(meta.User)})
	_ = session.Close(ctx) // it expires otherwise
	return err
}
