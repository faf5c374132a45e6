package intake

import (
	"slices"
	"strings"

	"ledgerline/internal/core/access"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// trashView answers a user's read of the trash, which the executors show only to administrators (spec/SPEC.md §17).
// It descends from a live directory, by the executors' word on that one and by the recorded modes of the removed ones.
type trashView struct {
	*followUp
	user meta.User
	// lastName, unless nil, is the record by which a file became an orphan. The user asks for the record of its end.
	lastName *meta.Trashed
}

func (in *Intake) submitTrashView(who *Conn, r voter.Request) {
	v := &trashView{followUp: newFollowUp(who, r), user: who.caller.User}
	v.next = v.begin
	v.enqueue()
}

func (v *trashView) begin() {
	way, err := meta.DecodeTrashWay(v.request.Value)
	switch {
	case err != nil:
		v.finish(meta.Invalid.Reply())
	case len(way) > 0 && way[0].Directory != 0:
		v.enter(meta.Request{Op: meta.OpStat, At: way[0].Directory, Path: "."}, func() { v.descend(way) })
	case len(way) > 0 || v.request.At == 0 || v.request.Op == meta.OpTrashXattr:
		v.finish(meta.NotPermitted.Reply())
	case v.request.Name != "":
		v.enter(meta.Request{Op: meta.OpStat, At: v.request.At, Path: "."}, v.list)
	default:
		v.enter(meta.Request{Op: meta.OpList, At: v.request.At, Limit: 1}, v.list)
	}
}

// enter goes on if the user may make a read of a live directory.
func (v *trashView) enter(read meta.Request, then func()) {
	v.demand(v.who.encoded, read, func(*meta.Reply) { then() })
}

// descend takes the rest of a way, whose first record lies in a directory that the user may search.
func (v *trashView) descend(way []meta.TrashKey) {
	read := way[0].Request(meta.OpTrash)
	read.Limit = 1
	v.demand(operator, *read, func(reply *meta.Reply) {
		if len(reply.Trash) == 0 || reply.Trash[0].TrashKey != way[0] {
			v.finish(meta.NotFound.Reply())
			return
		}
		t, rest := &reply.Trash[0], way[1:]
		leadsTo := v.request.At
		if len(rest) > 0 {
			leadsTo = rest[0].Directory
		}
		switch {
		case t.Attr.Inode != leadsTo:
			v.finish(meta.NotFound.Reply())
		case len(rest) == 0 && v.request.Op == meta.OpTrashXattr:
			v.checkXattrs(t)
		case len(rest) == 0 && t.MakesOrphan() && v.isShown(t):
			v.lastName = t
			v.list()
		case t.Attr.Type != meta.TypeDirectory || !v.may(access.Search, &t.Attr):
			v.finish(meta.AccessDenied.Reply())
		case len(rest) > 0:
			v.descend(rest)
		case v.request.Name == "" && !v.may(access.Read, &t.Attr):
			v.finish(meta.AccessDenied.Reply())
		default:
			v.list()
		}
	})
}

func (v *trashView) owns(a *meta.Attr) bool { return access.Owns(v.user, a) }

// may allows an owner everything, since she could have changed the mode.
func (v *trashView) may(bit uint32, a *meta.Attr) bool {
	return v.owns(a) || access.May(v.user, a, bit)
}

func (v *trashView) hides(xattr string) bool {
	return v.user.UID != 0 && strings.HasPrefix(xattr, "trusted.")
}

func (v *trashView) isShown(t *meta.Trashed) bool {
	return t.Attr.Type == meta.TypeDirectory || v.owns(&t.Attr) || t.UID == v.user.UID
}

func (v *trashView) list() {
	r := &v.request
	from, isOurs := v.who.intake.openBookmark(r.ToPath, r.At)
	if !isOurs {
		from = meta.TrashKey{Deadline: r.Cursor, Place: meta.Place{Directory: r.HintAt, Name: r.HintName}, Version: r.Start}
	}
	v.listFrom(from, r.Limit)
}

// listFrom never ends at a page that has nothing for the user, since she could not go on from a name that she is not shown.
// It gives her a bookmark if she takes those, so that no request lasts long, and otherwise reads on.
func (v *trashView) listFrom(from meta.TrashKey, limit uint32) {
	read := from.Request(meta.OpTrash)
	read.Limit = limit
	if v.lastName == nil {
		read.At, read.Name = v.request.At, v.request.Name
	}
	v.demand(operator, *read, func(page *meta.Reply) {
		shown := v.shownOf(page.Trash)
		if most := int(v.request.Limit); most > 0 && len(shown) > most {
			v.show(shown[:most], true, 0)
			return
		}
		if len(shown) > 0 || len(page.Trash) == 0 || !page.More || page.Cursor != 0 {
			v.show(shown, page.More, page.Cursor)
			return
		}
		next := page.Trash[len(page.Trash)-1].Next()
		if v.lastName != nil {
			next = v.lastName.NextOfOrphan(next)
		}
		if v.request.Flags&meta.WithDetails != 0 {
			v.finish(meta.TrashBookmarkReply(v.who.intake.sealBookmark(next, v.request.At)))
			return
		}
		v.listFrom(next, 0)
	})
}

// show withholds the locators while opens are recorded, which the executors do not for an operator (spec/SPEC.md §22).
// It asks after the page was read, so none that was made since the log's start gets through.
func (v *trashView) show(records []meta.Trashed, more bool, cursor uint64) {
	if !slices.ContainsFunc(records, func(t meta.Trashed) bool { return t.Attr.Locator != "" }) {
		v.finish(meta.TrashReply(records, more, cursor))
		return
	}
	v.ask(operator, meta.Request{Op: meta.OpAudit}, func(log *meta.Reply) { // INVALID before rules 9
		for i := range records {
			if a := &records[i].Attr; a.Locator != "" && log.Audit != nil && log.Audit.Mode == meta.AuditOpens {
				a.Locator = meta.WithheldLocator
			}
		}
		v.finish(meta.TrashReply(records, more, cursor))
	})
}

func (v *trashView) shownOf(records []meta.Trashed) (shown []meta.Trashed) {
	for _, t := range records {
		switch {
		case v.lastName == nil && v.isShown(&t):
			shown = append(shown, v.censored(t))
		case v.lastName != nil && t.EndsOrphan(v.lastName.Attr.Inode):
			shown = append(shown, v.censoredEnd(t))
		}
	}
	return shown
}

// censoredEnd shows what became of an orphan only to its owner, as the executors do. Others learn whether its contents changed.
func (v *trashView) censoredEnd(t meta.Trashed) meta.Trashed {
	if v.owns(&t.Attr) {
		return v.censored(t)
	}
	last, named := t.Attr, &v.lastName.Attr
	t.Attr = v.censored(*v.lastName).Attr
	if last.Size != named.Size || last.Digest != named.Digest {
		t.Attr.Locator, t.Attr.Digest = "", meta.HiddenDigest
	}
	return t
}

// censored keeps a user from reading a file by removing it.
func (v *trashView) censored(t meta.Trashed) meta.Trashed {
	a := &t.Attr
	a.SmallXattrs = slices.DeleteFunc(a.SmallXattrs, func(x meta.Xattr) bool { return v.hides(x.Name) })
	if v.may(access.Read, a) {
		return t
	}
	a.Locator, a.SmallXattrs = "", nil
	if a.Digest != (meta.Digest{}) {
		a.Digest = meta.HiddenDigest
	}
	return t
}

// checkXattrs trusts the recorded mode only if it was the inode's last, as its large xattrs are.
// It looks for a live inode as the user, so that the executors judge the directories above it.
func (v *trashView) checkXattrs(t *meta.Trashed) {
	v.ask(v.who.encoded, meta.Request{Op: meta.OpStat, At: t.Attr.Inode}, func(live *meta.Reply) {
		isGone := live.Code == meta.NotFound
		switch {
		case live.Code == meta.OK && v.may(access.Read, &live.Attr) && v.may(access.Read, &t.Attr):
		case isGone && t.Kind == meta.Destroyed && v.may(access.Read, &t.Attr):
		case live.Code == meta.AccessDenied && v.owns(&t.Attr):
			v.checkUnchanged(t)
			return
		default:
			v.finish(meta.AccessDenied.Reply())
			return
		}
		v.showXattr(t)
	})
}

// checkUnchanged is for the user's own file, which lives on out of her reach. Until it changes, its large xattrs are the record's.
func (v *trashView) checkUnchanged(t *meta.Trashed) {
	v.ask(operator, meta.Request{Op: meta.OpStat, At: t.Attr.Inode}, func(live *meta.Reply) {
		if live.Code != meta.OK || !v.owns(&live.Attr) || live.Attr.Ctime > t.Time {
			v.finish(meta.AccessDenied.Reply())
			return
		}
		v.showXattr(t)
	})
}

func (v *trashView) showXattr(t *meta.Trashed) {
	v.demand(operator, meta.Request{Op: meta.OpTrashXattr, At: t.Attr.Inode, Name: v.request.Name}, func(reply *meta.Reply) {
		if slices.ContainsFunc(reply.Names, v.hides) {
			v.request.Name = reply.Names[0]
			v.showXattr(t)
			return
		}
		v.finish(v.reply)
	})
}
