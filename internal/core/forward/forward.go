// Package forward has the text of a forward: the symlink in a cell's root which says that a top-level
// name is at home in another cell. Clients follow them (client/volume.go), and an import mends them.
package forward

import (
	"fmt"
	"strings"
)

const format = "moved-to-cell-%d/in-place-of-%d"

// Target leads through the forward itself. Obsoletes is the inode of a forward in that cell which no longer counts, or 0.
func Target(name string, cell int, obsoletes uint64) string {
	return name + "/" + fmt.Sprintf(format, cell, obsoletes)
}

// Parse reads what Target wrote.
func Parse(target string) (cell int, obsoletes uint64, ok bool) {
	_, text, _ := strings.Cut(target, "/")
	_, err := fmt.Sscanf(text, format, &cell, &obsoletes)
	return cell, obsoletes, err == nil && cell >= 0
}
