package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// Only the first cell's forwards tell a user's volume from a stray. So the gateways of the other cells
// follow those while they can, and record what they found, for clients that cannot reach the first cell.
const (
	// vouchPatience is the longest that the answer to a write waits for its volume's voucher.
	vouchPatience = 2 * time.Second
	// maxVouchJobs bounds those answers. A sweep finds the volumes of any others.
	maxVouchJobs = 256
	// Sweeps are sweepEvery apart, and further if they would take over one part in sweepParts of the time.
	sweepEvery = time.Minute
	sweepParts = 100
	// guardedVouches is how often a write of vouchers gives way to another change of the root. Any
	// user may make those without end, so the last try is not guarded. A sweep mends what that overwrites.
	guardedVouches = 8
)

var errNoRoomForVouchers = errors.New("the cell has as many vouchers as it can record")

// vouchJob is a top-level name that a write has just made or changed.
type vouchJob struct {
	name string
	done func()
}

// topNameOf returns the top-level name that a request may give to a volume which needs a voucher, or "".
// It knows the forms that the Go client sends, and leaves others to a sweep.
func topNameOf(r *meta.Request) string {
	at, path := r.At, r.Path
	switch given := nameGivenBy(r); {
	case r.Op == meta.OpMkdir || r.Op == meta.OpRename:
		at, path = given.at, given.path
	case r.Op != meta.OpSetAttr || r.Set&(meta.SetMode|meta.SetUID) == 0:
		return ""
	case path == "":
		at, path = r.HintAt, r.HintName
	}
	path = strings.Trim(path, "/")
	if at > meta.Root || strings.Contains(path, "/") {
		return ""
	}
	return path
}

// withVoucher returns a recipient that holds back the answer to such a request until its volume has a voucher.
func (g *gateway) withVoucher(name string, r voter.Request) voter.Recipient {
	return recipient(func(answer []byte) {
		var reply meta.Reply
		err := reply.Decode(string(answer))
		if err != nil || reply.Code != meta.OK || r.Op == meta.OpSetAttr && !forward.NeedsVoucher(&reply.Attr) {
			r.To.Deliver(r.Tag, answer)
			return
		}
		done := sync.OnceFunc(func() { g.post(func() { r.To.Deliver(r.Tag, answer) }) })
		select {
		case g.vouchJobs <- vouchJob{name, done}:
			time.AfterFunc(vouchPatience, done)
		default:
			r.To.Deliver(r.Tag, answer)
		}
	})
}

// keepVouching returns when ctx ends, or at once in the first cell.
func (g *gateway) keepVouching(ctx context.Context) {
	if g.cellIndex == 0 {
		return
	}
	go g.keepSweeping(ctx)
	for {
		select {
		case job := <-g.vouchJobs:
			entry, err := g.doOwn(ctx, meta.Request{Op: meta.OpStat, Path: job.name})
			if err == nil {
				_ = g.vouch(ctx, nil, meta.Entry{Name: job.name, Attr: entry.Attr}) // a sweep tries again, and reports
			}
			job.done()
		case <-ctx.Done():
			return
		}
	}
}

func (g *gateway) keepSweeping(ctx context.Context) {
	isAudited := false
	for rest := sweepEvery; ; {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
		isAudited = isAudited || g.dropForgedVouchers(ctx) == nil
		began := time.Now()
		err := g.sweep(ctx)
		rest = max(sweepEvery, sweepParts*time.Since(began))
		if err != nil && ctx.Err() == nil {
			slog.Warn("some volumes may not be found while the first cell is down", "error", err)
		}
	}
}

// sweep vouches for every volume that needs it, and forgets those that are gone.
func (g *gateway) sweep(ctx context.Context) error {
	version, vouchers, err := g.readVouchers(ctx)
	if err != nil {
		return err
	}
	unused := map[string]bool{}
	for _, voucher := range vouchers {
		unused[voucher] = true
	}
	shares, err := g.sharesOf(ctx, vouchers)
	if err != nil {
		return err
	}
	var unvouched error
	err = g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			delete(unused, g.voucherOf(entry))
		}
		unvouched = cmp.Or(unvouched, g.vouch(ctx, shares, entries...))
	})
	if err != nil {
		return err
	}
	if len(unused) == 0 {
		return unvouched
	}
	err = g.writeVouchers(ctx, version, slices.DeleteFunc(vouchers, func(voucher string) bool { return unused[voucher] }))
	if err == meta.VersionMismatch {
		return unvouched // the listing is outdated, so they are left to the next sweep
	}
	return errors.Join(unvouched, err)
}

// vouch records a voucher for each of some entries of the root that needs one, and whose forwards lead here.
func (g *gateway) vouch(ctx context.Context, shares *voucherShares, entries ...meta.Entry) error {
	entries = slices.DeleteFunc(entries, func(e meta.Entry) bool { return !forward.NeedsVoucher(&e.Attr) })
	if len(entries) == 0 {
		return nil
	}
	_, recorded, err := g.readVouchers(ctx)
	if err != nil {
		return err
	}
	roots := &otherRoots{gateway: g, byCell: map[int]*otherRoot{}}
	defer roots.close()
	var genuine []meta.Entry
	var unreached error
	for _, entry := range entries {
		if slices.Contains(recorded, g.voucherOf(entry)) {
			continue
		}
		isStray, err := roots.isStray(ctx, entry)
		if err == errMayBeLost {
			continue // a later sweep can tell
		} else if err != nil {
			unreached = cmp.Or(unreached, err)
			continue
		}
		if !isStray {
			genuine = append(genuine, entry)
		}
	}
	if len(genuine) == 0 {
		return unreached
	}
	return errors.Join(unreached, g.addVouchers(ctx, shares, genuine))
}

// addVouchers records those of some volumes, as far as there is room or the shares make it.
func (g *gateway) addVouchers(ctx context.Context, shares *voucherShares, volumes []meta.Entry) error {
	var noRoom error
	err := g.editVouchers(ctx, func(vouchers []string) []string {
		noRoom = nil
		for _, volume := range volumes {
			voucher := g.voucherOf(volume)
			switch {
			case slices.Contains(vouchers, voucher):
			case len(vouchers) < forward.MaxVouchers:
				vouchers = append(vouchers, voucher)
			default:
				noRoom = cmp.Or(shares.displace(vouchers, voucher, volume.Attr.UID), noRoom)
			}
		}
		return vouchers
	})
	return cmp.Or(err, noRoom)
}

// editVouchers changes the root's list.
func (g *gateway) editVouchers(ctx context.Context, edit func([]string) []string) error {
	for try := 0; ; try++ {
		version, list, err := g.readVouchers(ctx)
		if err != nil {
			return err
		}
		next := edit(slices.Clone(list))
		if slices.Equal(next, list) {
			return nil
		}
		if try == guardedVouches {
			version = 0
		}
		err = g.writeVouchers(ctx, version, next)
		if err != meta.VersionMismatch {
			return err
		}
	}
}

// listRoot visits the root's entries a page at a time.
func (g *gateway) listRoot(ctx context.Context, visit func([]meta.Entry)) error {
	for after, more := "", true; more; {
		reply, err := g.doOwn(ctx, meta.Request{Op: meta.OpList, Name: after})
		if err != nil {
			return err
		}
		var entries []meta.Entry
		for name, attr := range reply.Page.All() {
			entries = append(entries, meta.Entry{Name: name, Attr: *attr})
		}
		visit(entries)
		after, more = reply.Page.Last, reply.More
	}
	return nil
}

func (g *gateway) voucherOf(entry meta.Entry) string {
	return forward.Voucher(entry.Name, meta.InCell(g.cellIndex, entry.Attr.Inode))
}

// readVouchers returns the root's version, and then its list, which is no older.
func (g *gateway) readVouchers(ctx context.Context) (version uint64, vouchers []string, err error) {
	root, err := g.doOwn(ctx, meta.Request{Op: meta.OpStat})
	if err != nil {
		return 0, nil, err
	}
	list, err := g.doOwn(ctx, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr})
	if err == meta.NoAttribute {
		return root.Attr.Version, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	return root.Attr.Version, forward.Vouchers(list.Value), nil
}

func (g *gateway) writeVouchers(ctx context.Context, ifVersion uint64, vouchers []string) error {
	_, err := g.doOwn(ctx, meta.Request{Op: meta.OpSetXattr, Name: meta.HomesXattr, Value: strings.Join(vouchers, ""), IfVersion: ifVersion})
	return err
}
