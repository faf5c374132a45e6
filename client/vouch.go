package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"ledgerline/meta"
)

// A volume that is a user's, or that others may write, looks like a stray in its own cell. So an administrator who
// makes one, or opens one up, vouches for it in an attribute of that cell's root, which only root can change.
const (
	vouchersXattr = "system.ledgerline.homes"
	voucherBytes  = 16
)

// voucher stands for one inode under one name.
type voucher [voucherBytes]byte

func voucherFor(name string, entry *meta.Attr) voucher {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, entry.Inode), name...))
	return voucher(sum[:voucherBytes])
}

func (v voucher) isIn(list string) bool {
	for chunk := range slices.Chunk([]byte(list), voucherBytes) {
		if string(chunk) == string(v[:]) {
			return true
		}
	}
	return false
}

// vouchers returns the cell's root, and then its list, which is no older.
func (c *cell) vouchers(ctx context.Context) (root *meta.Attr, list string, err error) {
	root, err = attrOf(c.do(ctx, nil, &meta.Request{Op: meta.OpStat}))
	if err != nil || root.Xattrs == 0 {
		return root, "", err
	}
	reply, err := c.do(ctx, nil, &meta.Request{Op: meta.OpGetXattr, Name: vouchersXattr})
	if err == meta.NoAttribute || err == meta.AccessDenied {
		return root, "", nil
	}
	if err != nil {
		return nil, "", err
	}
	return root, reply.Value, nil
}

// vouch follows a write that has made or changed a top-level entry in its home. That write stands
// if this fails, which costs only that a new client cannot find the volume while the first cell is down.
func (c *Client) vouch(ctx context.Context, name string, entry *meta.Attr) {
	home, err := c.cell(meta.CellOf(entry.Inode))
	if err != nil || home.index == 0 || !c.admin || c.uid != 0 || entry.Type != meta.TypeDirectory || c.isClosedToOthers(entry) {
		return
	}
	v := voucherFor(name, entry)
	for range maxRaces {
		root, list, err := home.vouchers(ctx)
		if err != nil || v.isIn(list) {
			return
		}
		list += string(v[:])
		list = list[max(0, len(list)-meta.MaxXattrValue):] // the oldest makes room
		_, err = home.do(ctx, nil, &meta.Request{Op: meta.OpSetXattr, Name: vouchersXattr, Value: list, IfVersion: root.Version})
		if err != meta.VersionMismatch {
			return
		}
	}
}

// showsHome reports whether an entry of this cell's root can be believed though no forward was seen to lead to it. That is so if
// no other user can have made it, nor moved it there, which takes the right to write it; or if an administrator has vouched for it.
func (c *cell) showsHome(ctx context.Context, name string, entry *meta.Attr) bool {
	if _, isForward := forwardIn(entry); isForward {
		return false
	}
	if c.client.isClosedToOthers(entry) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Second, c.client.patience/4))
	defer cancel()
	root, list, err := c.vouchers(ctx)
	if err != nil {
		return false
	}
	const sticky = 0o1000 // which keeps all but a directory's owner from its attributes
	return c.client.isClosedToOthers(root) || root.UID == 0 && root.Mode&sticky != 0 && voucherFor(name, entry).isIn(list)
}

// isClosedToOthers goes by the client's own user, since all for whom it acts share what it remembers.
func (c *Client) isClosedToOthers(dir *meta.Attr) bool {
	return dir.Type == meta.TypeDirectory && dir.Mode&0o022 == 0 && (dir.UID == 0 || dir.UID == c.uid)
}
