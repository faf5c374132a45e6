package blob

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"

	"ledgerline/meta"
)

// origin is what a locator says of its blob: the one inode that may point at
// it, and the one version of that inode that it may replace.
type origin struct {
	cluster        string
	inode, version uint64
	// reign is that of the cell when the blob was stored. Older programs gave none.
	reign reign
}

// Any client can set a locator, so nothing else is ever used as a path.
var locatorForm = regexp.MustCompile(`^([0-9a-f]{16})/[0-9a-f]{2}/(\d{1,20})-(\d{1,20})-[A-Z2-7]{16}(?:-` + reignForm + `)?$`)

// shards is the number of folders over which a byte of chance spreads the blobs.
const shards = 256

// newLocator never returns the same name twice.
func newLocator(cluster string, file *meta.Attr, r reign) string {
	var shard [1]byte
	rand.Read(shard[:])
	name := fmt.Sprintf("%s/%x/%d-%d-%s", cluster, shard, file.Inode, file.Version, rand.Text()[:16])
	if r == "" {
		return name
	}
	return name + "-" + string(r)
}

func parseLocator(locator string) (o origin, ok bool) {
	parts := locatorForm.FindStringSubmatch(locator)
	if parts == nil {
		return o, false
	}
	inode, inodeErr := strconv.ParseUint(parts[2], 10, 64)
	version, versionErr := strconv.ParseUint(parts[3], 10, 64)
	return origin{parts[1], inode, version, reign(parts[4])}, inodeErr == nil && versionErr == nil
}
