package backup

import (
	"crypto/sha256"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// pages sums up those of the audit log (spec/SPEC.md §22), which come before its record.
type pages struct {
	count, next uint64
	head        meta.Digest
}

func (t *tree) filePage(sequence uint64, value *decoder) (sound bool) {
	p := page.Page(value.rest())
	sound = t.pages.count == 0 || sequence == t.pages.next && p.FormerHead() == t.pages.head
	t.pages = pages{t.pages.count + 1, sequence + 1, p.Head()}
	return sound
}

func (t *tree) fileAuditLog(value *decoder) (sound bool) {
	mode := value.byte()
	value.uint()
	first, next := value.uint(), value.uint()
	value.int()
	head := value.rest()
	endsThere := t.pages.count == 0 || next == t.pages.next && head == string(t.pages.head[:])
	return mode <= byte(meta.AuditOpens) && len(head) == sha256.Size && next-first == t.pages.count && endsThere
}
