package gateway

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
	"ledgerline/meta"
)

// text makes bytes fit for a protobuf string.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

func texts(all []string) (valid []string) {
	for _, s := range all {
		valid = append(valid, text(s))
	}
	return valid
}

func timestamp(nanos int64) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, nanos)) }

func attrOf(a *meta.Attr) *api.Attr {
	attr := &api.Attr{
		Inode: a.Inode, Type: api.Type(a.Type), Mode: a.Mode, Uid: a.UID, Gid: a.GID, Nlink: a.Nlink, Size: a.Size,
		Parent: a.Parent, Version: a.Version, Atime: timestamp(a.Atime), Mtime: timestamp(a.Mtime), Ctime: timestamp(a.Ctime),
		Locator: text(a.Locator), Device: a.Device, Xattrs: a.Xattrs, Holds: texts(a.Holds), Watched: a.Watched,
		RetainMode: api.RetainMode(a.RetainMode), DefaultMode: api.RetainMode(a.DefaultMode), DefaultPeriodS: a.DefaultPeriod,
	}
	if a.Digest != (meta.Digest{}) {
		attr.Digest = slices.Clone(a.Digest[:])
	}
	if a.Type == meta.TypeSymlink {
		attr.Target = text(a.Text)
	}
	if a.RetainUntil != 0 {
		attr.RetainUntil = timestamp(a.RetainUntil)
	}
	return attr
}

func attrReplyOf(r *meta.Reply) *api.Attr { return attrOf(&r.Attr) }

func nothingOf(*meta.Reply) *emptypb.Empty { return new(emptypb.Empty) }

func targetOf(r *meta.Reply) *api.ReadlinkReply { return &api.ReadlinkReply{Target: text(r.Value)} }

func valueOf(r *meta.Reply) *api.ValueReply { return &api.ValueReply{Value: []byte(r.Value)} }

func namesOf(r *meta.Reply) *api.ListXattrReply { return &api.ListXattrReply{Names: texts(r.Names)} }

func sessionOf(r *meta.Reply) *api.OpenSessionReply { return &api.OpenSessionReply{Session: r.Session} }

func pageOf(r *meta.Reply) *api.ListReply {
	page := new(api.ListReply)
	for name, attr := range r.Page.All() {
		entry := &api.Entry{Name: text(name), Attr: attrOf(attr)}
		for _, xattr := range attr.SmallXattrs {
			entry.Xattrs = append(entry.Xattrs, &api.Xattr{Name: text(xattr.Name), Value: []byte(xattr.Value)})
		}
		page.Entries = append(page.Entries, entry)
	}
	if r.More {
		page.NextPage = []byte(r.Page.Last)
	}
	return page
}

func leaseOf(r *meta.Reply) *api.Lease {
	if r.Lease.ID == 0 {
		return nil
	}
	return &api.Lease{Lease: r.Lease.ID, Inode: r.Lease.Inode, Mode: api.LeaseMode(r.Lease.Mode), DeadlineMs: r.Lease.Deadline}
}

func holderOf(r *meta.Reply) *api.GetLeaseReply {
	return &api.GetLeaseReply{Lease: leaseOf(r), Session: r.Session, LockStart: r.Range.Start, LockLength: r.Range.Length}
}

func openedOf(r *meta.Reply) *api.OpenReply {
	return &api.OpenReply{Attr: attrOf(&r.Attr), Handle: r.Handle, Lease: leaseOf(r), Vault: vaultOf(r.Vault)}
}

func changesOf(r *meta.Reply) *api.ChangesReply {
	changes := &api.ChangesReply{Cursor: r.Cursor, More: r.More}
	for _, e := range r.Events {
		changes.Events = append(changes.Events, eventOf(e))
	}
	return changes
}

func eventOf(e meta.Event) *api.Event {
	detail := e.Detail
	event := &api.Event{
		Sequence: e.Sequence, Kind: api.Event_Kind(e.Kind), Time: timestamp(e.Time),
		Caller: text(e.Caller), Uid: e.UID, Inode: e.Inode, Path: text(e.Path),
		Directory: detail.Directory, Operation: detail.Op.String(), Name: text(detail.Text), Override: detail.Flags&meta.Override != 0,
		Missed: detail.Flags&meta.Missed != 0,
	}
	switch {
	case detail.Op == meta.OpSetAttr:
		event.Set = uint32(detail.Detail)
	case detail.Op == meta.OpMakeVault, detail.Op == meta.OpRetain && detail.Flags&meta.Default != 0:
		event.RetainMode = api.RetainMode(detail.Detail)
		event.AsDefault = detail.Op == meta.OpRetain
		event.PeriodS = uint64(detail.Term)
	case (detail.Op == meta.OpRetain || detail.Op == meta.OpRename) && detail.Term != 0:
		event.RetainMode = api.RetainMode(detail.Detail)
		event.Until = timestamp(detail.Term)
	}
	return event
}

func vaultOf(v meta.Vault) *api.Vault {
	if v.Inode == 0 {
		return nil
	}
	return &api.Vault{Inode: v.Inode, RetainMode: api.RetainMode(v.Mode), PeriodS: v.PeriodSeconds, SettleMs: v.SettleMillis}
}

func usageOf(r *meta.Reply) *api.UsageReply {
	u := r.Usage
	u.Unmark()
	return &api.UsageReply{
		Account: u.Account, Files: u.Files, Bytes: u.Bytes, FileLimit: u.FileLimit, ByteLimit: u.ByteLimit,
		Vault: vaultOf(r.Vault), History: historyOf(r.History),
	}
}

func historyOf(h *meta.History) *api.History {
	if h == nil {
		return nil
	}
	history := &api.History{Overwritten: h.Overwritten, Switched: timestamp(h.Switched)}
	if h.Opened != 0 {
		history.Opened = timestamp(h.Opened)
	}
	return history
}

func arrivalsOf(r *meta.Reply) *api.ArrivalsReply {
	if r.Moves == nil {
		return new(api.ArrivalsReply)
	}
	reply := &api.ArrivalsReply{Leap: r.Moves.Leap, Count: r.Moves.Count}
	for _, a := range r.Moves.Arrivals {
		reply.Arrivals = append(reply.Arrivals, &api.Arrival{Inode: a.Inode, Directory: a.Directory})
	}
	return reply
}

func remainderOf(r *meta.Reply) *api.EndSessionsReply { return &api.EndSessionsReply{More: r.More} }
