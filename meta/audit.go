package meta

import "time"

// The constants of the audit log (spec/SPEC.md §22).
const (
	AuditPageBytes = 8 << 10
	TrimPages      = 512
	MaxAuditLimit  = 1 << 32

	// WithheldLocator stands for a locator that only an Open gives, because opens are recorded.
	WithheldLocator = "withheld"
)

// AuditMode says what a cell's audit log records. SetAudit takes one as its Mode.
type AuditMode uint8

// The modes of the audit log.
const (
	AuditOff AuditMode = iota
	AuditChanges
	AuditOpens // and changes
)

// Audit is the state of a cell's audit log. All but Leap is zero if the cell never had one.
type Audit struct {
	// Leap changes when the cell is recovered or imported, which may give a sequence to another page.
	Leap uint64
	Mode AuditMode
	// The cell holds the pages from First up to Next, and refuses users' writes once those are Limit.
	Limit, First, Next uint64
	// Archived is the wall time up to which an archiver has copied all but its own writes.
	Archived int64
	// Head is the SHA-256 of the latest page.
	Head Digest
	// Pages are those from the request's Cursor on, with the flag WithDetails. Their numbers are the cell's own.
	Pages []string
}

// Lag is how far the archiver is behind at a time.
func (a *Audit) Lag(now time.Time) time.Duration {
	if a.First == a.Next {
		return 0
	}
	return max(now.Sub(time.Unix(0, a.Archived)), 0)
}

// Fullness is the backlog as a share of the limit.
func (a *Audit) Fullness() float64 { return float64(a.Next-a.First) / float64(max(a.Limit, 1)) }

func (r *reader) audit() *Audit {
	a := &Audit{Leap: r.u64()}
	value := reader{rest: r.str()}
	if value.rest != "" {
		a.Mode = AuditMode(value.byte())
		a.Limit, a.First, a.Next, a.Archived = value.u64(), value.u64(), value.u64(), value.int()
		copy(a.Head[:], value.take(uint64(len(a.Head))))
	}
	if value.failed {
		r.fail()
	}
	for r.skipTag(tagPage) {
		a.Pages = append(a.Pages, r.str())
	}
	return a
}
