package meta

import "strings"

// This file has the constants and the tests of names with which spec/SPEC.md protects paths and attributes.

// Direct makes a path fail with Loop if it comes to the root after a symlink. A client of
// several cells sets it, since only that client knows which cell has a top-level name.
// It is the bit of Relist.
const Direct = Relist

// MakeDirect sets the flag Direct. In a Link, Check takes that for Relist and wants a list of parents, which no rule reads.
func (r *Request) MakeDirect() {
	r.Flags |= Direct
	if r.Op == OpLink {
		r.Value = EncodeParents([]Parent{{Directory: Root, Links: 1}})
	}
}

// LightAnchors is the most directories whose anchors a light write may raise.
const LightAnchors = 16

// HiddenDigest stands for the digest of a file that the caller may not read. It is
// not zero, because a file without a digest is one that holds only zeros.
var HiddenDigest = Digest([]byte(strings.Repeat("\xff", len(Digest{}))))

// IsForwardTarget reports whether a symlink in the root that has this target is a forward.
func IsForwardTarget(target string) bool {
	_, rest, _ := strings.Cut(target, "/")
	return strings.HasPrefix(rest, "moved-to-cell-")
}

// IsTrustedXattr reports whether only the superuser sees the xattr of this name.
func IsTrustedXattr(name string) bool { return strings.HasPrefix(name, "trusted.") }

// OwnXattrPrefix begins the names of the root's attributes in which the service's own tools keep their records. A lock on the root does not freeze them.
const OwnXattrPrefix = "trusted.ledgerline."

// ShownXattrPrefix begins the names of those records that users may read. No rule sets them apart from other names in "security.".
const ShownXattrPrefix = "security.ledgerline."

// IsPrivilegedXattr reports whether only the superuser sets and removes the xattr of this name.
func IsPrivilegedXattr(name string) bool {
	return IsTrustedXattr(name) || strings.HasPrefix(name, "security.")
}
