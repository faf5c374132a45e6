package rules

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// A report gathers a round's results, in memory that is used again and so is warm and never has to grow.
type report struct {
	replies []byte
	ends    []int
	changes record.Batch
	// continued has the retry records that the round has continued, as they were until then.
	continued map[retrySlot]retry
	// retryEdits has the round's puts and deletions of retry records, in order.
	retryEdits []retryEdit
	// fleeting has the slots whose records the round may have both made and freed.
	fleeting map[retrySlot]bool
	// key and value are empty, and only lend their memory.
	key, value encoder
}

type retryEdit struct {
	retrySlot
	hadRecord bool
}

func newReport() report {
	return report{continued: map[retrySlot]retry{}, fleeting: map[retrySlot]bool{}, key: make(encoder, 0, 512), value: make(encoder, 0, 8<<10)}
}

func (r *report) answer(reply []byte) {
	r.replies = append(r.replies, reply...)
	r.ends = append(r.ends, len(r.replies))
}

// handOver copies the results out, and empties the report.
func (r *report) handOver(out *variant.Results) {
	out.Replies = append(out.Replies, r.replies...)
	out.Ends = append(out.Ends, r.ends...)
	out.Changes = append(out.Changes, r.changes...)
	r.replies = r.replies[:0]
	r.ends = r.ends[:0]
	r.changes = r.changes[:0]
}

func reportRow[V comparable](r *report, key encoder, row V, encode func(encoder, V) encoder) {
	var absent V
	if row == absent {
		r.changes.Delete(key)
	} else {
		r.changes.Put(key, encode(r.value, row))
	}
}

// Retry records are reported as they change, since a new ID makes a new value. Only
// a continued one, or one that is freed as soon as it is made, can end a round as it began it.
func (r *report) retryKey(session uint64, slot uint16) encoder {
	return r.key.stem(retryTable, session).be16(slot)
}

func (r *report) putRetry(session uint64, kept retry, replaces bool) {
	r.retryEdits = append(r.retryEdits, retryEdit{retrySlot{session, kept.slot}, replaces})
	r.changes.Put(r.retryKey(session, kept.slot), r.value.uint(kept.id).uint(kept.leaseTime).raw(kept.reply))
}

func (r *report) deleteRetry(session uint64, slot uint16) {
	r.retryEdits = append(r.retryEdits, retryEdit{retrySlot{session, slot}, true})
	r.changes.Delete(r.retryKey(session, slot))
}

// retractFleeting takes back the changes of each slot that had no record before the round, and has none after it.
func (r *report) retractFleeting(l *Ledger) {
	edits := r.retryEdits
	r.retryEdits = edits[:0]
	if len(r.fleeting) == 0 {
		return
	}
	// Each slot's first edit has the last word.
	for _, e := range slices.Backward(edits) {
		_, isSuspect := r.fleeting[e.retrySlot]
		if isSuspect {
			r.fleeting[e.retrySlot] = !e.hadRecord && !l.retryIn(e.retrySlot).exists()
		}
	}
	var kept record.Batch
	for change := range r.changes.All() {
		key := decoder{change.Key}
		isRetracted := key.byte() == retryTable && r.fleeting[retrySlot{key.be64(), key.be16()}]
		if !isRetracted {
			kept.Add(change)
		}
	}
	r.changes = append(r.changes[:0], kept...)
	clear(r.fleeting)
}

// noteContinued is called before the record is replaced.
func (r *report) noteContinued(l *Ledger, key retrySlot) {
	_, isNoted := r.continued[key]
	if !isNoted {
		old := l.retryIn(key)
		old.reply = bytes.Clone(old.reply)
		r.continued[key] = old
	}
}

func (r *report) continuedRetries(l *Ledger) {
	for key, old := range r.continued {
		latest := l.retryIn(key)
		if latest.exists() && (latest.id != old.id || latest.leaseTime != old.leaseTime || !bytes.Equal(latest.reply, old.reply)) {
			r.putRetry(key.session, latest, true)
		}
	}
	clear(r.continued)
}

// tables reports every other row that the round has changed.
func (r *report) tables(l *Ledger, oldGlobals globals, oldAudit auditRecord) {
	r.continuedRetries(l)
	r.retractFleeting(l)
	if l.globals != oldGlobals {
		reportRow(r, r.key.byte(globalsTable), l.globals, encoder.globals)
	}
	if l.audit != oldAudit {
		reportRow(r, r.key.byte(auditTable), l.audit, encoder.auditRecord)
	}
	eachChange(&l.accounts, func(directory uint64, _, latest account) {
		reportRow(r, r.key.stem(accountTable, directory), latest, encoder.account)
	})
	eachChange(&l.gauges, func(key gaugeKey, _, latest int64) {
		reportRow(r, r.key.stem(gaugeTable, key.kind).be64(key.number), latest, encoder.int)
	})
	eachChange(&l.caches, func(number uint64, _, latest cacheRecord) {
		reportRow(r, r.key.stem(cacheTable, number), latest, encoder.cacheRecord)
	})
	eachChange(&l.sessions, func(number uint64, _, latest session) {
		reportRow(r, r.key.stem(sessionTable, number), latest, encoder.session)
	})
	eachChange(&l.handles, func(key handleKey, _, latest handle) {
		reportRow(r, r.key.stem(handleTable, key.session).be64(key.number), latest, encoder.handle)
	})
	eachChange(&l.leases, func(number uint64, _, latest lease) {
		reportRow(r, r.key.stem(leaseTable, number), latest, encoder.lease)
	})
	eachChange(&l.shares, func(name string, _, latest uint64) {
		reportRow(r, r.key.byte(sharesTable).rest(name), latest, encoder.uint)
	})
	eachChange(&l.endedFeeds, func(feed uint64, _, latest endedFeed) {
		reportRow(r, r.key.stem(endedFeedTable, feed), latest, encoder.endedFeed)
	})
	eachChange(&l.watches, func(directory uint64, old, latest feeds) {
		for class := range classes {
			if latest[class] != old[class] {
				reportRow(r, r.key.stem(watchTable, directory).byte(byte(class)), latest[class], encoder.watch)
			}
		}
	})
}
