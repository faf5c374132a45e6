package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"ledgerline/client/archive"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// OpGap is the Op of a record which says that events may be missing there.
const OpGap = "gap"

// ModeNames say what a log of each mode records.
var ModeNames = map[meta.AuditMode]string{meta.AuditOff: "nothing", meta.AuditChanges: "changes but no opens", meta.AuditOpens: "changes and opens"}

// Record is a line of a history. docs/operating/AUDIT.md lists its operations.
type Record struct {
	Time time.Time `json:"time"`
	// User is the name in the caller's certificate, and UID the user that it acted for.
	User string `json:"user"`
	UID  uint32 `json:"uid"`
	Op   string `json:"op"`
	// Path is as it was then. It begins with "…" where only its end is known.
	Path    string `json:"path"`
	From    string `json:"from,omitempty"`
	Refused bool   `json:"refused"`
	Error   string `json:"error,omitempty"`
	Detail  string `json:"detail,omitempty"`
	Inode   uint64 `json:"inode,omitempty"`

	// Digest and FormerDigest are there where the contents changed. Contents is the digest of a file that was opened, removed or listed.
	Digest       string `json:"digest,omitempty"`
	FormerDigest string `json:"former_digest,omitempty"`
	Contents     string `json:"contents,omitempty"`
	*Attributes

	kind                  meta.EventKind
	number, formerVersion uint64
	isBeginning           bool
}

// Attributes are an inode's after an event, or before its removal.
type Attributes struct {
	Type        string    `json:"type"`
	Mode        string    `json:"mode"`
	Owner       uint32    `json:"owner"`
	Group       uint32    `json:"group"`
	Size        uint64    `json:"size"`
	RetainMode  string    `json:"retain_mode,omitempty"`
	RetainUntil time.Time `json:"retain_until,omitzero"`
}

// pathOf returns the empty path for an event that has no place.
func pathOf(e *page.Event) string {
	switch {
	case e.Kind == meta.EventBarred && e.Directory > meta.Root:
		return fmt.Sprintf("…inode %d/%s", e.Directory, e.Path)
	case e.Kind == meta.EventBarred:
		return "/" + placeOf(e).Name
	case e.Directory == 0 && e.Inode != 0:
		return ""
	case strings.HasPrefix(e.Path, "/"):
		return "…" + e.Path
	}
	return "/" + e.Path
}

// recordOf takes the first half of a rename too, or nil. The record keeps none of the page's memory.
func recordOf(e, from *page.Event) *Record {
	r := &Record{
		Time: time.Unix(0, e.Time).UTC(), User: strings.Clone(e.Caller), UID: e.UID, Op: opOf(e), Path: pathOf(e),
		Refused: e.Code != meta.OK, Detail: strings.Clone(detailOf(e)), Inode: e.Inode,
		kind: e.Kind, number: e.Number, formerVersion: e.FormerVersion,
	}
	if r.Refused {
		r.Error = e.Code.String()
	}
	if from != nil {
		r.From = pathOf(from)
	}
	if e.Image.Type != 0 {
		r.show(e)
	}
	return r
}

func (r *Record) show(e *page.Event) {
	i := &e.Image
	r.Attributes = &Attributes{
		Type: archive.TypeNames[i.Type], Mode: fmt.Sprintf("%04o", i.Mode), Owner: i.UID, Group: i.GID, Size: i.Size,
		RetainMode: archive.RetainModeNames[i.RetainMode],
	}
	if i.RetainUntil != 0 {
		r.RetainUntil = time.Unix(0, i.RetainUntil).UTC()
	}
	switch {
	case i.Replaced && i.Size == 0:
		r.Digest, r.FormerDigest = hexOf(sha256.Sum256(nil)), hexOf(i.FormerDigest)
	case i.Replaced:
		r.Digest, r.FormerDigest = hexOf(i.Digest), hexOf(i.FormerDigest)
	case e.Op == meta.OpCreate:
		r.Digest = hexOf(i.Digest)
	case e.Kind == meta.EventOpened || e.Kind == meta.EventRemoved || e.Kind == page.Listed:
		r.Contents = hexOf(i.Digest)
	}
}

func hexOf(d meta.Digest) string {
	if d == (meta.Digest{}) {
		return ""
	}
	return hex.EncodeToString(d[:])
}

func opOf(e *page.Event) string {
	switch {
	case e.Kind == page.Listed:
		return "inventory"
	case e.Kind == meta.EventClosed:
		return "close"
	case e.Kind == meta.EventRemoved && e.Op == meta.OpRename:
		return "replace"
	case e.Op != meta.OpSetAttr && e.Op != meta.OpClose:
		return strings.ToLower(e.Op.String())
	case meta.Set(e.Detail)&(meta.SetContent|meta.SetSize) != 0:
		return "write"
	}
	return "setattr"
}

var (
	setNames    = []string{"mode", "owner", "group", "size", "contents", "atime", "mtime", "atime", "mtime"}
	accessNames = []string{"to run it, or with no stated access", "read", "write", "read and write"}
	gaugeNames  = map[uint64]string{meta.GaugeSpan: "the trash's span, in ms,", meta.GaugeTrashLimit: "a limit of the trash"}
)

// detailOf says in words what the write asked for.
func detailOf(e *page.Event) string {
	var words []string
	add := func(holds bool, format string, args ...any) {
		if holds {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	lock := archive.RetainModeNames[meta.RetainMode(e.Detail)]
	until := time.Unix(0, e.Term).UTC().Format(time.RFC3339)
	switch e.Op {
	case 0:
		add(e.Kind == meta.EventClosed, "its writer's session had ended")
		add(e.Kind == page.Listed && e.Text != "", "to %s", e.Text)
		add(e.Kind == page.Listed && e.Detail != 0, "%d holds", e.Detail)
	case meta.OpSetAttr, meta.OpClose:
		for bit, name := range setNames {
			add(e.Detail>>bit&1 != 0, "%s", name)
		}
	case meta.OpOpen:
		add(true, "%s", accessNames[e.Detail&3])
	case meta.OpSymlink:
		add(true, "to %s", e.Text)
	case meta.OpRename:
		add(e.Flags&meta.Exchange != 0, "exchange")
		add(e.Detail != 0, "%s until %s", lock, until)
		add(e.Text != "", "hold %s", e.Text)
	case meta.OpRetain:
		add(e.Flags&meta.Default != 0, "default")
		add(e.Detail == 0, "none")
		add(e.Detail != 0, "%s until %s", lock, until)
	case meta.OpMakeVault:
		add(e.Detail != 0, "%s for %d s", lock, e.Term)
	case meta.OpSetQuota, meta.OpSetUsage:
		add(true, "%d files, %d bytes", e.Detail, e.Term)
	case meta.OpSetShares:
		add(true, "%d for %s", e.Detail, e.Text)
	case meta.OpSetLongestTerm:
		add(true, "%d s", e.Term)
	case meta.OpSetGauge:
		add(true, "%s becomes %d", gaugeNames[e.Detail], e.Term)
	case meta.OpSetAudit:
		add(true, "%s, limit %d", ModeNames[meta.AuditMode(e.Detail)], e.Term)
	case meta.OpTrimAudit:
		add(true, "below page %d", e.Detail)
	default:
		add(e.Text != "", "%s", e.Text)
	}
	add(e.Flags&meta.Override != 0, "override")
	return strings.Join(words, ", ")
}
