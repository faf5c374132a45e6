package objects

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"strings"
	"unicode/utf8"

	"ledgerline/client/archive"
	"ledgerline/meta"
)

const (
	maxKeyBytes = 1024
	// maxKeyNames leaves the bucket one of the steps that a path may take.
	maxKeyNames = meta.MaxSteps - 1
	// reservedPrefix begins the names of partial files and uploads, which no key has and no listing shows.
	reservedPrefix = ".ledgerline-"
	// partialPrefix tells this package's partial files from those of `put`, which are not for it to sweep.
	partialPrefix = archive.PartialPrefix + "00000053"
)

// CheckKey refuses a key that no tree can hold, or that S3 forbids. Other programs can make longer paths than S3 allows.
// Listings show those, so such a key is accepted for as long as its path exists.
func (u *User) CheckKey(ctx context.Context, bucket, key string) error {
	if strings.Count(pathOf(key), "/") >= maxKeyNames {
		return errKeyTooDeep
	}
	err := CheckPath(key)
	if len(key) <= maxKeyBytes {
		return err
	}
	var b *Bucket
	var found *meta.Attr
	if err == nil {
		b, err = u.Bucket(ctx, bucket)
	}
	if err == nil {
		found, err = u.entryAt(ctx, b.dir.Inode, pathOf(key))
	}
	if found == nil && (err == nil || Explain(err).StatusCode() < http.StatusInternalServerError) {
		return errKeyTooLong
	}
	return err
}

// CheckPath is CheckKey without the bounds on length and depth.
func CheckPath(key string) error {
	for name := range strings.SplitSeq(pathOf(key), "/") {
		if !isKeyName(name) {
			return BadRequest("InvalidArgument", "A key is a path of names in UTF-8 of 1 to 255 bytes. None is . or .., or begins with "+reservedPrefix)
		}
	}
	return nil
}

func isKeyName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName &&
		!strings.HasPrefix(name, reservedPrefix) && !strings.Contains(name, "\x00") && utf8.ValidString(name)
}

// IsDirectory reports whether a key is that of a marked directory.
func IsDirectory(key string) bool { return strings.HasSuffix(key, "/") }

func pathOf(key string) string { return strings.TrimSuffix(key, "/") }

// split gives a path's directory, which is empty at the top of a bucket, and its last name.
func split(path string) (dir, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

// justBefore returns the cursor from which a listing begins with a name, or with the first above it.
func justBefore(name string) string {
	if name == "" {
		return ""
	}
	stem, last := name[:len(name)-1], name[len(name)-1]
	if last == 1 {
		return stem
	}
	return stem + string([]byte{last - 1}) + strings.Repeat("\xff", meta.MaxName-len(name))
}

// newPartialName is of the form that `get` and `undelete` pass over.
func newPartialName() string { return partialPrefix + randomHex(8) }

func randomHex(bytes int) string {
	drawn := make([]byte, bytes)
	rand.Read(drawn)
	return hex.EncodeToString(drawn)
}
