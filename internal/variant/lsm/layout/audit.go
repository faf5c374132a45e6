package layout

import "ledgerline/meta"

// AuditLog is the audit record (§22).
type AuditLog struct {
	Mode               meta.AuditMode
	Limit, First, Next uint64
	Archived           int64
	Head               meta.Digest
}

// AuditKey is the key of the audit record.
var AuditKey = Audit.Of(0)

// PageKey returns the key of an audit page. The sequence is its minor number, since a major one is taken to be a write's.
func PageKey(sequence uint64) Key { return AuditPages.Pair(0, sequence) }

// ParseAuditLog reads the audit record. One that does not exist is all zeros.
func ParseAuditLog(value []byte) AuditLog {
	in := Reader{value}
	log := AuditLog{Mode: meta.AuditMode(in.Byte()), Limit: in.Uint(), First: in.Uint(), Next: in.Uint(), Archived: in.Int()}
	copy(log.Head[:], in.Rest)
	return log
}

// Encode returns the record.
func (l AuditLog) Encode() []byte {
	return NewWriter(64).Byte(byte(l.Mode)).Uint(l.Limit).Uint(l.First).Uint(l.Next).Int(l.Archived).Raw(l.Head[:])
}

// AuditTerms is all that the audit record means to requests about other things. The record changes in every round, and this seldom.
type AuditTerms struct {
	Mode meta.AuditMode
	// IsFull and IsTwiceFull compare the backlog with the limit.
	IsFull, IsTwiceFull bool
}

// Terms returns the terms, which are zero while the log is off.
func (l AuditLog) Terms() AuditTerms {
	if l.Mode == meta.AuditOff {
		return AuditTerms{}
	}
	backlog := l.Next - l.First
	return AuditTerms{l.Mode, backlog >= l.Limit, backlog >= 2*l.Limit}
}
