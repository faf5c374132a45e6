package rules

import (
	"cmp"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/calendar"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/recent"
	"ledgerline/internal/variant/pagelog/roster"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// Resident is what a standby derives from the store's records, and keeps in memory so that a machine can start at once.
// Each derived thing follows from one record alone, so it stays right while a resync leaves the records at odds with each other.
//
// A machine takes the indexes for itself, so that a start copies nothing and a seat does not keep them twice. Once it has stopped,
// they are made again for the next checkpoint or the next start.
type Resident struct {
	memoryBytes int64
	disk        *store.Reader
	scribe      scribe
	derived     [accounts]shelf.Shelf

	// standing is nil from the start of a machine until it has been made again.
	standing *standingBy
	// running says that there is a machine. It may stop at any time.
	running atomic.Bool
	// recent is that machine's, or nil.
	recent atomic.Pointer[recent.Cache]
}

type standingBy struct {
	indexes
	// leasesHeld and handlesHeld count those of each session.
	leasesHeld, handlesHeld keyed.Table
}

// LoadResident reads the indexed tables of a store.
func LoadResident(disk *store.Store, memoryBytes int64) (*Resident, error) {
	r := &Resident{memoryBytes: memoryBytes}
	r.disk = disk.NewReader(&r.scribe.Arena)
	for _, table := range []byte(indexedTables) {
		r.scan(table, func(key, value string) { r.derive(key, "", value) })
	}
	r.standBy()
	return r, r.disk.Err
}

// standBy makes the indexes if they are missing and no machine has them.
func (r *Resident) standBy() {
	if r.standing != nil || r.running.Load() {
		return
	}
	mixer := keyed.NewMixer()
	r.standing = &standingBy{newIndexes(mixer), keyed.NewTable(mixer), keyed.NewTable(mixer)}
	for _, table := range []byte(indexedTables) {
		var befores []store.Lookup
		var afters []string
		r.scan(table, func(key, value string) {
			befores = append(befores, store.Lookup{Key: r.scribe.Copy(key)})
			afters = append(afters, value)
			if len(befores) == maxRun {
				r.standing.followAll(&r.scribe, befores, afters)
				befores = befores[:0]
				afters = afters[:0]
			}
		})
		r.standing.followAll(&r.scribe, befores, afters)
	}
}

// handOver is for a machine that starts.
func (r *Resident) handOver() (indexes, census) {
	r.standBy()
	x, c := r.standing.indexes, takeCensus(r)
	x.timers.Rewind()
	r.standing = nil
	r.running.Store(true)
	return x, c
}

// scan visits the store's records of a pinned table. A key is valid only during the visit.
func (r *Resident) scan(table byte, visit func(key, value string)) {
	r.disk.Scan(startOf(table), endOf(table), 1, func(key, value string) bool {
		visit(key, value)
		return true
	})
}

// Follow takes note of a batch that the store is about to be given.
func (r *Resident) Follow(changes record.Batch) error {
	r.scribe.Reset()
	r.standBy()
	var lookups []store.Lookup
	var afters []string
	for len(changes) > 0 {
		change, rest, _ := changes.Next()
		if change.Key[0] == leases && r.standing != nil {
			rest = r.followLeases(changes)
		} else if r.concerns(text.Of(change.Key), text.Of(change.Value)) {
			lookups = append(lookups, store.Lookup{Key: text.Of(change.Key)})
			afters = append(afters, text.Of(change.Value))
		}
		changes = rest
		if len(lookups) < maxRun && len(changes) > 0 {
			continue
		}
		r.disk.Fetch(lookups)
		r.followAll(lookups, afters)
		lookups = lookups[:0]
		afters = afters[:0]
	}
	return r.disk.Err
}

// Applied takes note of a checkpoint that the store now shows.
func (r *Resident) Applied(changes record.Batch) {
	copies := r.recent.Load()
	if copies != nil {
		copies.Follow(changes)
	}
}

// followLeases takes the first few changes, as far as they are to leases. The roster knows all that matters of what they replace, which spares a lookup in the store.
func (r *Resident) followLeases(changes record.Batch) (rest record.Batch) {
	b := r.standing
	var ids [maxRun]uint64
	var afters [maxRun]lease
	count := 0
	for ; count < maxRun; count++ {
		change, rest, ok := changes.Next()
		if !ok || change.Key[0] != leases {
			break
		}
		changes = rest
		ids[count], afters[count] = numberIn(text.Of(change.Key), 0), readLease(text.Of(change.Value))
		b.coming.lease(ids[count], afters[count])
	}
	b.prefetch()
	for i, id := range ids[:count] {
		b.leasesHeld.Prefetch(cmp.Or(afters[i].session, b.leases.Get(id).Session))
	}
	for i, id := range ids[:count] {
		r.followLease(id, afters[i])
	}
	return changes
}

func (r *Resident) followLease(id uint64, after lease) {
	b := r.standing
	before := b.followLease(id, after)
	if before.ID != 0 {
		b.leasesHeld.Add(before.Session, -1)
	}
	if before.On == roster.Lock {
		r.derived[locks].Remove(r.scribe.key(locks, before.Inode, id))
	}
	if after.mode != 0 {
		b.leasesHeld.Add(after.session, 1)
	}
	if after.space != 0 {
		r.derived[locks].Put(r.scribe.lockEntry(id, after))
	}
}

// concerns reports whether a change may matter to anything that is kept.
func (r *Resident) concerns(key, after string) bool {
	switch {
	case r.standing != nil:
		return isIndexed[key[0]]
	case key[0] == leases:
		return !r.derived[locks].IsEmpty() || readLease(after).space != 0
	}
	return key[0] == handles
}

// followAll makes some changes. No indexed record is empty, so here and below an empty value stands for none.
func (r *Resident) followAll(befores []store.Lookup, afters []string) {
	for i, before := range befores {
		r.derive(before.Key, before.Value, afters[i])
	}
	if r.standing != nil {
		r.standing.followAll(&r.scribe, befores, afters)
	}
}

func (b *standingBy) followAll(s *scribe, befores []store.Lookup, afters []string) {
	for i, before := range befores {
		switch before.Key[0] {
		case leases:
			l := readLease(afters[i])
			b.leasesHeld.Prefetch(l.session)
			b.coming.lease(numberIn(before.Key, 0), l)
		case handles:
			b.handles.Prefetch(readHandle(cmp.Or(afters[i], before.Value)).inode)
		case sessions:
			b.coming.session(numberIn(before.Key, 0))
		}
	}
	b.prefetch()
	for i, before := range befores {
		b.follow(s, before.Key, before.Value, afters[i])
	}
}

func (r *Resident) derive(key, before, after string) {
	r.scribe.derive(key, before, after, func(key, value string) { setOn(&r.derived[key[0]], key, value) })
}

func (b *standingBy) follow(s *scribe, key, before, after string) {
	b.indexes.follow(s, key, before, after)
	switch key[0] {
	case handles:
		b.handlesHeld.Add(numberIn(key, 0), presence(after)-presence(before))
	case leases:
		b.leasesHeld.Add(readLease(before).session, -presence(before))
		b.leasesHeld.Add(readLease(after).session, presence(after))
	}
}

func presence(value string) int { return min(len(value), 1) }

func setOn(s *shelf.Shelf, key, value string) {
	if value == "" {
		s.Remove(key)
	} else {
		s.Put(key, value)
	}
}

// derivation gives the entry that a record has in a derived table, or an empty key if it has none.
type derivation func(s *scribe, key, value string) (derivedKey, derivedValue string)

// present is the value of a derived entry whose key says everything.
const present = "."

// rederive tells set how a derived table changes with a record.
func (s *scribe) rederive(d derivation, key, before, after string, set func(key, value string)) {
	var oldKey, oldValue, newKey, newValue string
	if before != "" {
		oldKey, oldValue = d(s, key, before)
	}
	if after != "" {
		newKey, newValue = d(s, key, after)
	}
	if oldKey != "" && oldKey != newKey {
		set(oldKey, "")
	}
	if newKey != "" && (newKey != oldKey || newValue != oldValue) {
		set(newKey, newValue)
	}
}

// derive tells set how the derived tables that keep a history change with a record.
func (s *scribe) derive(key, before, after string, set func(key, value string)) {
	switch key[0] {
	case leases:
		s.rederive(asLock, key, before, after, set)
	case handles:
		s.rederive(asOpener, key, before, after, set)
	}
}

func asLock(s *scribe, key, value string) (string, string) {
	l := readLease(value)
	if l.space == 0 {
		return "", ""
	}
	return s.lockEntry(numberIn(key, 0), l)
}

func (s *scribe) lockEntry(id uint64, l lease) (key, value string) {
	l.deadline = 0
	return s.key(locks, l.inode, id), encode(s, l)
}

func asOpener(s *scribe, key, value string) (string, string) {
	h := readHandle(value)
	return s.End(append(appendOpenerBound(s.Begin(), h.inode, h.access&meta.Write), key[1:]...)), present
}

func asListedSession(s *scribe, key, value string) (string, string) {
	listed := readSession(value)
	if listed.standing() == ended {
		return s.named(endedSessions, key[1:]), present
	}
	return s.End(append(appendNameBound(s.Begin(), listed.name, listed.standing()), key[1:]...)), present
}

// appendNameBound appends the start of a name's sessions of one standing.
func appendNameBound(dst []byte, name string, of standing) []byte {
	return append(text.AppendString(append(dst, sessionsOfName), name), byte(of))
}

// indexes are what only the serial stage needs. A machine changes them in place, and keeps no history.
type indexes struct {
	// listed holds two of the derived tables.
	listed *shelf.Shelf
	// handles counts those of each inode that has any.
	handles *keyed.Table
	timers  *calendar.Calendar
	leases  *roster.Roster
	coming  *coming
}

func newIndexes(mixer *keyed.Mixer) indexes {
	return indexes{new(shelf.Shelf), new(keyed.NewTable(mixer)), calendar.New(mixer), roster.New(mixer), new(coming)}
}

func (x indexes) follow(s *scribe, key, before, after string) {
	set := func(key, value string) { setOn(x.listed, key, value) }
	switch key[0] {
	case handles:
		x.handles.Add(readHandle(before).inode, -presence(before))
		x.handles.Add(readHandle(after).inode, presence(after))
	case leases:
		x.followLease(numberIn(key, 0), readLease(after))
	case sessions:
		s.rederive(asListedSession, key, before, after, set)
		x.rearm(numberIn(key, 0), readSession(before).deadline, readSession(after).deadline)
	}
}

// followLease is given zeros for no lease, and returns what was listed before.
func (x indexes) followLease(id uint64, after lease) (before roster.Lease) {
	before = x.leases.Get(id)
	listed := after.asListed(id)
	listed.Timer = x.timers.Replace(before.Timer, variant.Timer{ID: id, Deadline: after.deadline})
	before.Timer = listed.Timer
	if after.mode != 0 && before == listed {
		x.leases.SetTimer(id, listed.Timer)
		return before
	}
	if before.ID != 0 {
		x.leases.Remove(id)
	}
	if after.mode != 0 {
		x.leases.Add(listed)
	}
	return before
}

func (l lease) asListed(id uint64) roster.Lease {
	listed := roster.Lease{ID: id, Session: l.session, Inode: l.inode, On: roster.Lock}
	if l.space == 0 && l.mode == meta.Shared {
		listed.On = roster.SharedOn
	}
	if l.space == 0 && l.mode == meta.Exclusive {
		listed.On = roster.ExclusiveOn
	}
	return listed
}

func (x indexes) rearm(id, oldDeadline, newDeadline uint64) {
	if oldDeadline == newDeadline {
		return
	}
	if oldDeadline != 0 {
		x.timers.Cancel(id)
	}
	if newDeadline != 0 {
		x.timers.Arm(variant.Timer{ID: id, Deadline: newDeadline})
	}
}
