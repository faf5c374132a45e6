package rules

import "ledgerline/meta"

// This file knows which sessions have a handle on each inode, for the sake of orphans (§5).

type holderKey struct{ inode, session uint64 }

// A holder is a link in the list of an inode's sessions. The links are rows of a table, so
// a view can walk the list as it was, and a change costs the same however long the list is.
type holder struct {
	// These are sessions, or 0 at either end.
	previous, next uint64
	handles        int32
}

// countHolder adds a handle to those that a session has on an inode, or with the sign -1 takes one out.
// The caller saves the inode's openings.
func (l *Ledger) countHolder(key holderKey, counts *openings, sign int32) {
	h := l.holders.rows.get(key)
	if h.handles == 0 {
		h.next = counts.firstHolder
		l.alterHolder(key.inode, h.next, func(next *holder) { next.previous = key.session })
		counts.firstHolder = key.session
		counts.holders++
	}
	h.handles += sign
	l.holders.set(key, h, h.handles > 0)
	if h.handles > 0 {
		return
	}
	l.alterHolder(key.inode, h.previous, func(previous *holder) { previous.next = h.next })
	l.alterHolder(key.inode, h.next, func(next *holder) { next.previous = h.previous })
	if h.previous == 0 {
		counts.firstHolder = h.next
	}
	counts.holders--
}

func (l *Ledger) alterHolder(inode, session uint64, alter func(*holder)) {
	if session == 0 {
		return
	}
	key := holderKey{inode, session}
	h := l.holders.rows.get(key)
	alter(&h)
	l.holders.set(key, h, true)
}

// checkHolders meets the refusals of a search that starts at an orphan.
func (t *task) checkHolders(orphan uint64) meta.Code {
	counts := t.opened(orphan)
	if t.isLight() && counts.holders > meta.LightHolders {
		return meta.NeedsHeavy
	}
	if counts.holders > meta.HeavyHolders {
		return meta.OK
	}
	for session := counts.firstHolder; session != 0; {
		if t.session(session).hasTimer() {
			return meta.OK
		}
		session = t.ledger.holders.before(t.holders, holderKey{orphan, session}).next
	}
	return meta.NotFound
}
