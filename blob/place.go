package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
)

// A copy of a folder has every marker of its original, and another machine may have one at the very same path. What no copying
// keeps is the marker's inode. So the assignment notes that, and what is read elsewhere is no evidence about the cluster's store.
// A snapshot of the disk keeps even that, and a bucket has none. But a copy that lacks some damage is older than its finding,
// so each finding leaves a new empty object, a witness, and the assignment notes that too.

// place is where a folder's marker lies. It is zero for a bucket, and where an older release set the store.
type place struct {
	Inode uint64 `json:"inode"`
	// Born is 0 where the file system does not tell.
	Born    int64 `json:"born,omitempty"`
	Changed int64 `json:"changed"`
	// Host is the machine that noted it, and so is known to have reached the folder.
	Host string `json:"host,omitempty"`
}

// mayBe allows for shares that number inodes by themselves or round times, and for a chown or a link, which change the ctime.
func (p place) mayBe(other place) bool {
	isSameInode := p.Inode == other.Inode && (p.Born == 0 || other.Born == 0 || isSameTime(p.Born, other.Born))
	return p == place{} || other == place{} || isSameInode || isSameTime(p.Changed, other.Changed)
}

func isSameTime(a, b int64) bool {
	const second, smbTick = int64(time.Second), 100
	if a%second == 0 || b%second == 0 {
		return a/second == b/second
	}
	return a/smbTick == b/smbTick
}

// onFolder makes a call that may outlast it. For a bucket it makes none.
func onFolder[T any](b backend, call func(*folder) (T, error)) (none T, _ error) {
	switch b := b.(type) {
	case *folder:
		return call(b)
	case *networkShare:
		return obtain(b, func() (T, error) { return onFolder(b.backend, call) }, nil)
	}
	return none, nil
}

// place is zero if it cannot be seen.
func (s *Store) place() place {
	seen, _ := onFolder(s.backend, func(f *folder) (place, error) {
		marker, err := f.open(markerOf(s.cluster, s.id), unix.O_PATH, 0)
		if err != nil {
			return place{}, err
		}
		defer marker.Close()
		var stat unix.Statx_t
		err = unix.Statx(int(marker.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &stat)
		if err != nil {
			return place{}, err
		}
		p := place{Inode: stat.Ino, Changed: nanosOf(stat.Ctime), Host: hostName()}
		if stat.Mask&unix.STATX_BTIME != 0 {
			p.Born = nanosOf(stat.Btime)
		}
		return p, nil
	})
	return seen
}

func nanosOf(t unix.StatxTimestamp) int64 { return time.Unix(t.Sec, int64(t.Nsec)).UnixNano() }

func hostName() string {
	name, _ := os.Hostname() // without one, no machine is known to have reached the folder
	return name
}

// IsCopy reports whether the folder or bucket that this machine reaches is known to be another than the one that was set.
func (s *Store) IsCopy() bool { return s.isCopy.Load() }

// Locate brings IsCopy up to date, if a cell answers. A copy may have taken the address since the store was opened, or have been set.
func (s *Store) Locate(ctx context.Context) {
	a, err := presentAssignment(ctx, s.client)
	if err == nil && a.ID == s.id {
		s.locateBy(ctx, a)
	}
}

func (s *Store) locateBy(ctx context.Context, a assignment) {
	s.isCopy.Store(!a.Place.mayBe(s.place()) || s.lacksWitness(ctx, a))
}

func (s *Store) witnessName(id string) string { return cellsDir(s.cluster) + "/witness-" + id }

// lacksWitness does not look for a user, who may not, and whose runs are not kept.
func (s *Store) lacksWitness(ctx context.Context, a assignment) bool {
	if a.Witness == "" || !s.client.IsAdmin() && s.client.User().UID != 0 {
		return false
	}
	return errors.Is(s.find(ctx, s.witnessName(a.Witness)), fs.ErrNotExist)
}

// LeaveWitness is for an administrator who has found damage in the cluster's store. Every snapshot from before then counts as a copy.
func (s *Store) LeaveWitness(ctx context.Context) error {
	if s.OtherAddress() != "" || !s.client.IsAdmin() {
		return nil
	}
	id, spent := rand.Text()[:8], ""
	err := s.putEmpty(ctx, s.witnessName(id))
	if err != nil {
		return err
	}
	err = update(ctx, s.client, 0, func(a *assignment) error {
		spent = id
		if a.ID == s.id && a.Edition == s.editionFor(rootOf(0)) {
			spent, a.FormerWitness, a.Witness = a.FormerWitness, a.Witness, id
		}
		return nil
	})
	if err == nil && idForm.MatchString(spent) {
		tidy(ctx, func(ctx context.Context) error { return s.purge(ctx, s.witnessName(spent)) })
	}
	return err
}

// Claim notes the place of a store that an older release has set. It is for an administrator who has reason to take this one for the cluster's.
func (s *Store) Claim(ctx context.Context) error {
	if s.OtherAddress() != "" {
		return nil
	}
	return s.notePlace(ctx, func(known, _ place) bool { return known == place{} })
}

func (s *Store) notePlace(ctx context.Context, isWanted func(known, seen place) bool) error {
	seen := s.place()
	isDue := func(a *assignment) bool { return seen != place{} && a.ID == s.id && isWanted(a.Place, seen) }
	a, err := readAssignment(ctx, s.client, 0)
	if err != nil || !isDue(&a) {
		return err
	}
	return update(ctx, s.client, 0, func(a *assignment) error {
		if isDue(a) {
			a.Place = seen
		}
		return nil
	})
}

// followPlace is for `up`, whose one machine reaches the cluster's store if it reaches any, even if both were restored from a copy.
func followPlace(ctx context.Context, c *client.Client) error {
	s, _ := OpenUnnoticed(ctx, c, "") // a store that is away keeps its place
	if s == nil {
		return nil
	}
	err := s.notePlace(ctx, func(known, seen place) bool { return known == place{} || !known.mayBe(seen) })
	if err != nil || !s.IsCopy() {
		return err
	}
	return update(ctx, c, 0, func(a *assignment) error {
		if a.ID == s.id && s.lacksWitness(ctx, *a) {
			a.Witness, a.FormerWitness = "", ""
		}
		return nil
	})
}
