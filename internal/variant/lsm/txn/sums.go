package txn

import (
	"math/bits"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

// touch is what making or removing an entry does to its directory.
type touch struct {
	// effect has the directory's key, and as old its node when the transaction read its shape.
	effect
	rise rise
}

type rise struct{ entries, subdirectories int8 }

func (r rise) stamp(directory *layout.Node, number uint64, wallTime int64) {
	directory.Size += uint64(r.entries)
	directory.Subdirectories += uint64(r.subdirectories)
	directory.Version = number
	directory.Ctime = wallTime
	directory.Mtime = wallTime
}

// Touch stamps a directory and adds to its counts, whatever they are when the transaction commits.
// Node is what GetShape returned for it. The transaction does not see the result.
func (tx *Tx) Touch(key layout.Key, node []byte, entries, subdirectories int) {
	t := extend(&tx.touches)
	t.set(tx.pin.history, key, node, nil)
	t.rise = rise{int8(entries), int8(subdirectories)}
}

// ShowTouches does to a directory's node, as Get returned it, what the transaction's touches will do when it commits.
func (tx *Tx) ShowTouches(key layout.Key, node *layout.Node, number uint64, wallTime int64) {
	for i := range tx.touches {
		if tx.touches[i].key.Equal(key) {
			tx.touches[i].rise.stamp(node, number, wallTime)
		}
	}
}

func (r *Round) applyTouch(c *change, number uint64) {
	last, _ := r.history.around(c.key, c.hash, r.Tick)
	if last != nil {
		c.old = last.value
	}
	node := layout.ParseNode(c.old)
	c.rise.stamp(&node, number, r.wallTime)
	c.value = node.Encode()
	r.apply(c)
}

// Charge is what a write adds to an account. Bytes gained and lost are kept apart, because a loss can be too large for a signed number.
type Charge struct {
	Account      uint64
	Files        int64
	Gained, Lost uint64
	// Unlimited says that the account's limits do not bind the write.
	Unlimited bool
}

// Charge adds to an account's figures when the transaction commits, and reports whether its limits allow that. A guess assumes so.
func (tx *Tx) Charge(charge Charge) (allowed bool) {
	if charge.Files == 0 && charge.Gained == charge.Lost {
		return true
	}
	tx.charge = charge
	return tx.guessing || !tx.serial.exceedsLimit(charge)
}

func (r *Round) exceedsLimit(c Charge) bool {
	if c.Account == 0 || c.Unlimited {
		return false
	}
	account := layout.ParseAccount(r.history.live.Get(layout.Accounts.Of(c.Account)))
	return c.Files > 0 && exceeds(account.Files, uint64(c.Files), fileLimitOf(account)) ||
		c.Gained > c.Lost && exceeds(account.Bytes, c.Gained-c.Lost, account.ByteLimit)
}

// fileLimitOf leaves out the mark of an account that awaits its first count (§10).
func fileLimitOf(account layout.Account) uint64 {
	const lowBits = 56
	if account.FileLimit>>lowBits == meta.AwaitingMark {
		return account.FileLimit & (1<<lowBits - 1)
	}
	return account.FileLimit
}

// exceeds reports whether figure + rise is above a limit other than 0. A lost figure is above them all.
func exceeds(figure int64, rise, limit uint64) bool {
	sum, carry := bits.Add64(uint64(figure), rise, 0)
	return limit != 0 && (layout.IsLost(figure) || carry != 0 || sum > limit)
}

func (r *Round) applyCharge(charge Charge) {
	key := layout.Accounts.Of(charge.Account)
	value := r.history.live.Get(key)
	if value == nil {
		return
	}
	account := layout.ParseAccount(value)
	account.Files = layout.Moved(account.Files, uint64(max(charge.Files, 0)), uint64(max(-charge.Files, 0)))
	account.Bytes = layout.Moved(account.Bytes, charge.Gained, charge.Lost)
	r.put(key, nil, account.Encode())
}

// prolonging is the least deadline that a session is to have.
type prolonging struct{ session, deadline uint64 }

// Prolong raises a live session's deadline to at least the given one when the transaction commits.
// It reads nothing, so the leases of one session do not conflict.
func (tx *Tx) Prolong(session, deadline uint64) { tx.prolonged = prolonging{session, deadline} }

func (r *Round) applyProlonging(p prolonging) {
	if r.history.live.DeadlineOf(p.session) >= p.deadline {
		return
	}
	key := layout.Sessions.Of(p.session)
	session := layout.ParseSession(r.history.live.Get(key))
	session.Deadline = p.deadline
	r.put(key, nil, session.Encode())
}

// RecordMove gives a directory the next move record when the transaction commits. It reads nothing, so renames do not conflict over the count.
func (tx *Tx) RecordMove(directory uint64) { tx.moved = append(tx.moved, directory) }

func (r *Round) applyMove(directory uint64) {
	count := layout.ParseUint(r.history.live.Get(layout.Moves.Of(0))) + 1
	r.put(layout.Moves.Of(0), nil, layout.Writer(nil).Uint(count))
	r.put(layout.Moves.Of(count), nil, layout.Writer(nil).Uint(directory))
	if count > meta.KeptMoves {
		r.put(layout.Moves.Of(count-meta.KeptMoves), nil, nil)
	}
}

// RecordArrival is RecordMove for the arrival records.
func (tx *Tx) RecordArrival(inode, directory uint64) {
	tx.arrived = append(tx.arrived, layout.Arrival{Inode: inode, Directory: directory})
}

// putArrivals makes the round's arrival records and their changes in one piece each, and sets the count once. No write reads either.
func (r *Round) putArrivals() {
	const usualBytes = 16
	h := r.history
	if len(h.arrived) == 0 {
		return
	}
	count := layout.ParseUint(h.live.Get(layout.Arrivals.Of(0)))
	values := layout.NewWriter(usualBytes * len(h.arrived))
	changes := make([]change, len(h.arrived))
	for i, arrival := range h.arrived {
		count++
		start := len(values)
		values = arrival.Append(values, count)
		changes[i].set(h, layout.ArrivalKey(count), nil, slices.Clip(values[start:]))
		h.warmPlace(changes[i].hash)
	}
	for i := range changes {
		r.apply(&changes[i])
	}
	r.put(layout.Arrivals.Of(0), nil, layout.Writer(nil).Uint(count))
	h.arrived = h.arrived[:0]
}

// Free frees the retry records of a write that is run in the serial stage. That stands whatever the answer, so it is done at once, and the run sees the result.
func (tx *Tx) Free(session, unanswered uint64) {
	tx.serial.free(live.Attempt{Session: session, Unanswered: unanswered})
}

func (r *Round) free(attempt live.Attempt) {
	tables := r.history.live
	var buffer [meta.FreeRetries]uint64
	for _, id := range tables.AppendAnswered(buffer[:0], attempt) {
		r.put(layout.RetryKey(attempt.Session, id), nil, nil)
	}
	floor := attempt.Unanswered - 1
	if tables.FloorOf(attempt.Session) >= floor {
		return
	}
	key := layout.Sessions.Of(attempt.Session)
	session := layout.ParseSession(tables.Get(key))
	session.Floor = floor
	r.put(key, nil, session.Encode())
}

// post is an event that has yet to be given its sequence.
type post struct {
	watch layout.Key
	// The event lies between these positions of the transaction's events.
	start, end int
}

// Post appends an event, which is the parts joined, to a feed when the transaction commits. It returns the event's length.
func (tx *Tx) Post(watch layout.Key, parts ...[]byte) (length int) {
	start := len(tx.events)
	for _, part := range parts {
		tx.events = append(tx.events, part...)
	}
	tx.posts = append(tx.posts, post{watch, start, len(tx.events)})
	return len(tx.events) - start
}

// HasPosted reports whether the transaction has an event for a feed.
func (tx *Tx) HasPosted(watch layout.Key) bool {
	return slices.ContainsFunc(tx.posts, func(p post) bool { return p.watch.Equal(watch) })
}

var feedCapacity = [live.Classes]uint64{meta.SuperuserEvents, meta.OwnerEvents}

// applyPosts makes the events and their changes in one piece each, and sets each watch record once, since a write may have many.
func (r *Round) applyPosts(tx *Tx) {
	events := slices.Clone(tx.events)
	changes := make([]change, len(tx.posts))
	for first, p := range tx.posts {
		if changes[first].value != nil {
			continue
		}
		watch := layout.ParseWatch(r.history.live.Get(p.watch))
		watch.Jump(r.history.live.Settings().Leap)
		for i, other := range tx.posts {
			if other.watch.Equal(p.watch) {
				changes[i].set(r.history, layout.Events.Pair(watch.Number, watch.Next), nil, events[other.start:other.end:other.end])
				watch.Next++
			}
		}
		for ; watch.Next-watch.First > feedCapacity[p.watch.Minor]; watch.First++ {
			r.put(layout.Events.Pair(watch.Number, watch.First), []byte{}, nil)
		}
		r.put(p.watch, nil, watch.Encode())
	}
	for i := range changes {
		r.history.warmPlace(changes[i].hash)
	}
	for i := range changes {
		r.apply(&changes[i])
	}
}
