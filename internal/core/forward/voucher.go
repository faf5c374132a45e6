package forward

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/meta"
)

// A volume looks like a stray in its own cell. So that cell's gateways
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

// NeedsVoucher reports whether an entry of a root is a volume, which a client would otherwise take for a stray.
func NeedsVoucher(entry *meta.Attr) bool { return entry.Type == meta.TypeDirectory }
