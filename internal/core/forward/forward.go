// Package forward has the text of a forward: the symlink in a cell's root which says that a top-level
// name is at home in another cell. Clients follow them (client/volume.go), gateways vouch for where they lead, and an import mends them.
package forward

import (
	"fmt"
	"strings"

	"ledgerline/meta"
)

const format = "moved-to-cell-%d/in-place-of-%d"

// Target leads through the forward itself. Obsoletes is the inode of a forward in that cell which no longer counts, or 0.
func Target(name string, cell int, obsoletes uint64) string {
	return name + "/" + fmt.Sprintf(format, cell, obsoletes)
}

const undecided = "/undecided"

// Undecided is the target of the forward by which a cell keeps a name whose own forward it may have lost, until an
// administrator decides. It leads back to that cell, and so nowhere: nobody finds the name, or can take it.
func Undecided(name string, cell int) string { return Target(name, cell, 0) + undecided }

// IsUndecided reports whether an entry is such a forward. One that a user has made is a forgery like any other.
func IsUndecided(entry *meta.Attr) bool {
	return Is(entry) && entry.UID == 0 && strings.HasSuffix(entry.Text, undecided)
}

// Parse reads what Target wrote.
func Parse(target string) (cell int, obsoletes uint64, ok bool) {
	_, text, _ := strings.Cut(target, "/")
	_, err := fmt.Sscanf(text, format, &cell, &obsoletes)
	return cell, obsoletes, err == nil && cell >= 0
}

// Is reports whether an entry is a forward.
func Is(entry *meta.Attr) bool {
	if entry.Type != meta.TypeSymlink || entry.Parent != meta.Root {
		return false
	}
	_, _, ok := Parse(entry.Text)
	return ok
}

// Follow returns a name's home, from a cell that is or was that. Look reads the name in a cell's root,
// and its last answer is the home's. Its error ends the way, and is returned.
func Follow(name string, from, cells int, look func(cell int) (*meta.Attr, error)) (home int, err error) {
	var obsolete uint64
	// Only a name that keeps moving, or a forgery, leads through a cell twice.
	for range meta.MaxSymlinks + cells {
		entry, err := look(from)
		if err != nil || entry.Inode == obsolete || !Is(entry) {
			return from, err
		}
		from, obsolete, _ = Parse(entry.Text)
	}
	return 0, fmt.Errorf("%w: the forwards of /%s lead nowhere", meta.Loop, name)
}
