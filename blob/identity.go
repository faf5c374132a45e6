package blob

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ledgerline/client"
)

// malformedAddress stands for one that was refused, since that may hold a secret.
const malformedAddress = "an address that could not be opened"

// Identity tells the store that was opened from any other, and from a copy that has taken its address.
func (s *Store) Identity() string { return s.id + "/" + s.firstEdition }

// PresentIdentity is the Identity of the cluster's store, or "" if it has none.
func PresentIdentity(ctx context.Context, c *client.Client) (string, error) {
	a, err := assignmentOrNone(ctx, c, 0)
	if err != nil || a.ID == "" {
		return "", err
	}
	return a.ID + "/" + a.Edition, nil
}

// Address is the folder or bucket at which this machine reaches the store.
func (s *Store) Address() string { return withoutLastSlash(s.where) }

// OtherAddress returns where the store was opened, unless that is known to be the place which the cluster names.
// A copy has every marker of its original, so what is at another address may be either.
// A folder that is known to be a copy counts as another address, whatever its path.
func (s *Store) OtherAddress() string {
	if s.IsCopy() {
		return withoutLastSlash(s.where)
	}
	if s.assigned == "" {
		return ""
	}
	return otherAddress(s.where, s.assigned)
}

// OtherAddress returns what Store.OtherAddress would for the argument of Open, even if nothing can be opened there.
func OtherAddress(ctx context.Context, c *client.Client, where string) (string, error) {
	if where == "" {
		return "", nil
	}
	assigned, err := Where(ctx, c)
	if err != nil {
		return "", err
	}
	if bucketForm.MatchString(where) {
		_, err = parseBucketAddress(where)
	} else {
		where, err = filepath.Abs(where)
	}
	if err != nil {
		return malformedAddress, nil
	}
	return otherAddress(where, assigned), nil
}

func otherAddress(where, assigned string) string {
	where = withoutLastSlash(where)
	if where == withoutLastSlash(assigned) || isSameFolder(where, assigned, os.Stat) {
		return ""
	}
	return where
}

// isSameFolder takes the silence of a share for a no.
func isSameFolder(a, b string, stat func(string) (os.FileInfo, error)) bool {
	verdict := make(chan bool, 1)
	go func() {
		first, _ := stat(a) // a bucket is the same file as nothing
		second, _ := stat(b)
		verdict <- os.SameFile(first, second)
	}()
	select {
	case isSame := <-verdict:
		return isSame
	case <-time.After(stallTime / 6):
		return false
	}
}

func withoutLastSlash(address string) string { return cmp.Or(strings.TrimRight(address, "/"), address) }
