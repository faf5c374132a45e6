package varianttest

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// This file has what the suite needs for the audit log (§22).

// tendAuditLog now and then does what an operator and an archiver would. The log is mostly on, with room.
func (g *generator) tendAuditLog() {
	if !g.audits || g.rig.next.Rules < meta.Rules9 || !g.oneIn(25) {
		return
	}
	log := g.rig.ask(meta.Request{Op: meta.OpAudit}).Audit
	backlog := log.Next - log.First
	call := meta.Call{Caller: pick(g, root, root, root, root, root, root, admin, super, alice)}
	g.chooseFlags(&call.Request)
	call.Cursor = pick(g, log.First, log.First, log.Next, log.Next+1, log.First-1, log.First+g.Uint64N(backlog+1))
	switch {
	case log.Mode == meta.AuditOff || backlog >= log.Limit || g.oneIn(12):
		call.Op = meta.OpSetAudit
		call.Mode = pick[uint32](g, 0, 1, 1, 2, 2, 2, 2, 2)
		call.Size = meta.MaxAuditLimit
		if g.oneIn(6) {
			call.Size = max(pick(g, backlog+1, backlog+2, backlog/2+1, backlog/2), 1)
		}
	case g.oneIn(3):
		call.Op = meta.OpTrimAudit
		call.Size = log.Leap + pick[uint64](g, 0, 0, 0, 0, 1)
		call.Until = g.rig.next.WallTime - g.Int64N(3)
	default:
		call.Op = meta.OpAudit
		call.Limit = pick[uint32](g, 0, 1, 2)
	}
	g.send(call)
}

func (seen *coverage) noteAuditPage(change record.Change) {
	if change.Key[0] != 'f' || change.Deleted {
		return
	}
	for e, err := range page.Page(change.Value).Events() {
		if err == nil {
			seen.counts[auditEventName(e.Kind, e.Op)]++
		}
	}
}

func auditEventName(kind meta.EventKind, op meta.Op) string {
	return fmt.Sprintf("an audit event of kind %d by %v", kind, op)
}

func wantedOfAuditLog() []string {
	wanted := []string{"Create AUDIT_FULL", "Open AUDIT_FULL", "SetAttr AUDIT_FULL"}
	for kind, ops := range map[meta.EventKind][]meta.Op{
		meta.EventCreated: {meta.OpCreate, meta.OpSymlink, meta.OpLink},
		meta.EventRemoved: {meta.OpUnlink, meta.OpRmdir, meta.OpRename},
		meta.EventMovedTo: {meta.OpRename},
		meta.EventChanged: {meta.OpSetAttr, meta.OpClose, meta.OpRetain, meta.OpHold, meta.OpUnhold, meta.OpMakeVault},
		meta.EventOpened:  {meta.OpOpen},
		meta.EventClosed:  {meta.OpClose, 0},
		meta.EventOrdered: {
			meta.OpSetQuota, meta.OpSetUsage, meta.OpSetShares, meta.OpSetLongestTerm, meta.OpRevoke,
			meta.OpDropTrash, meta.OpSetGauge, meta.OpSetAudit, meta.OpTrimAudit,
		},
		meta.EventRefused: {meta.OpCreate, meta.OpLink, meta.OpUnlink, meta.OpRename, meta.OpHold, meta.OpOpen, meta.OpClose},
		meta.EventBarred:  {meta.OpCreate, meta.OpRename, meta.OpSetAttr, meta.OpOpen},
	} {
		for _, op := range ops {
			wanted = append(wanted, auditEventName(kind, op))
		}
	}
	return wanted
}

// testLongAuditLog has rounds of many pages, the largest events, full replies, and more pages than one write trims.
func testLongAuditLog(t *testing.T, v Variant) {
	r := newRig(t, v)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetAudit, Mode: uint32(meta.AuditOpens), Size: meta.MaxAuditLimit})
	r.repeat(meta.OK, alice, 3000, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("f", i)} })
	r.repeat(meta.OK, alice, 3*meta.TrimPages, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint("l", i), Value: strings.Repeat("t", meta.MaxPath-i%100)}
	})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: "closed", Mode: 0o700})
	r.expect(meta.AccessDenied, bob, meta.Request{Op: meta.OpUnlink, Path: "closed/" + strings.Repeat("a/", meta.MaxEventPath)})
	r.restart()
	log := r.ask(meta.Request{Op: meta.OpAudit}).Audit
	var head meta.Digest
	for cursor := log.First; cursor < log.Next; {
		for _, p := range r.expect(meta.OK, admin, meta.Request{Op: meta.OpAudit, Flags: meta.WithDetails, Cursor: cursor}).Audit.Pages {
			if page.Page(p).FormerHead() != head {
				t.Fatalf("page %d does not follow the one before it", cursor)
			}
			head = page.Page(p).Head()
			cursor++
		}
	}
	trim := meta.Request{Op: meta.OpTrimAudit, Cursor: log.Next}
	if head != log.Head || !r.expect(meta.OK, root, trim).More || r.expect(meta.OK, root, trim).More {
		t.Fatalf("the pages do not end in the head of %+v, or do not take two writes to trim", log)
	}
	r.finish()
}

func describeAudit(log meta.Audit) []string {
	pages := log.Pages
	log.Pages = nil
	lines := []string{strings.TrimSpace("audit " + describeFields(log))}
	for _, p := range pages {
		lines = append(lines, describePage(page.Page(p))...)
	}
	return lines
}

func describePage(p page.Page) []string {
	former := p.FormerHead()
	lines := []string{fmt.Sprintf("page of %d bytes after %x", len(p), former[:4])}
	for e, err := range p.Events() {
		if err != nil {
			return append(lines, "malformed")
		}
		lines = append(lines, "  "+describeFields(*e))
	}
	return lines
}

// describePageDifference prints a page's size, and its events from where they first differ from another's.
func describePageDifference(p, other page.Page) string {
	lines := describePage(p)
	events := lines[1:]
	events = events[commonPrefix(events, describePage(other)[1:]):]
	return strings.Join(append(lines[:1], events[:min(len(events), 2)]...), "\n\t     ")
}
