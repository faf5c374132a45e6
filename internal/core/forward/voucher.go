package forward

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/meta"
)

// A volume that is a user's, or that others may write, looks like a stray in its own cell. So that cell's gateways
// follow its forwards, and record a voucher for it in the meta.HomesXattr of their root, which no user can change.
//
// A voucher never goes stale. When a name leaves a cell, a forward takes its place there until it comes back.
const (
	voucherBytes = 16
	// MaxVouchers is how many a cell can record.
	MaxVouchers = meta.MaxXattrValue / voucherBytes
)

// Voucher stands for one inode under one name. The inode is in the cluster's numbers.
func Voucher(name string, inode uint64) string {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, inode), name...))
	return string(sum[:voucherBytes])
}

// Vouchers splits the value of meta.HomesXattr.
func Vouchers(value string) (vouchers []string) {
	for ; len(value) >= voucherBytes; value = value[voucherBytes:] {
		vouchers = append(vouchers, value[:voucherBytes])
	}
	return vouchers
}

// IsClosed reports whether nobody but root and one user can have made a directory, or moved it, which takes the right to write it.
func IsClosed(entry *meta.Attr, uid uint32) bool {
	return entry.Type == meta.TypeDirectory && entry.Mode&0o022 == 0 && (entry.UID == 0 || entry.UID == uid)
}

// NeedsVoucher reports whether an entry of a root is a volume that some client would take for a stray.
func NeedsVoucher(entry *meta.Attr) bool {
	return entry.Type == meta.TypeDirectory && !IsClosed(entry, 0)
}
