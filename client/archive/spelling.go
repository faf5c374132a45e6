package archive

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"
)

var errOtherSpelling = errors.New("the target's file system takes its name for another that is there, as for one that differs only in case")

// spellings has the exact names of one local directory. Only its listing tells whether a name leads to an entry of its own, or,
// as on exFAT, to that of another spelling. Inode numbers do not, since FUSE may give one to each spelling.
type spellings struct {
	mu     sync.Mutex
	listed map[string]bool
}

// check is for a name that leads to something. It lists the directory only if another spelling does too.
func (s *spellings) check(dir *os.File, name string) error {
	others := []string{strings.ToLower(name), strings.ToUpper(name), norm.NFC.String(name), norm.NFD.String(name), strings.TrimRight(name, ". ")}
	isInDoubt := slices.ContainsFunc(others, func(other string) bool {
		if other == name {
			return false
		}
		_, err := statIn(dir, other)
		return err == nil
	})
	if !isInDoubt {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listed[name] {
		return nil
	}
	s.listed = map[string]bool{} // the name may be newer than the listing
	err := eachName(dir, func(name string) error {
		s.listed[name] = true
		return nil
	})
	if err == nil && !s.listed[name] {
		return errOtherSpelling
	}
	return err
}
