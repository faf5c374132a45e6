package live

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/warm"
)

// Coming is the live records that one write is about to use. Any of its numbers may be 0, or name nothing, since it leads only to hints.
//
// Setting a record follows chains of pointers, and each link is a wait for memory. So the writer calls Warm for every stage
// in turn, and sets other records in between. Each stage follows what the one before asked for, which has come meanwhile.
type Coming struct {
	session, inode, lease, handle uint64
	// spoke is that of a new deadline.
	spoke       timerID
	setsSession bool
}

// Stage is one link of the chains.
type Stage int

// The stages. The first two and the last only find out what a guess already knows from the values that it read.
const (
	leaseSlotStage Stage = iota
	leaseRecordStage
	SlotsStage
	OwnersStage
	ListsStage
	handleStage
	stages
)

// ComingFrom begins with the session of an attempt.
func ComingFrom(session uint64) Coming { return Coming{session: session} }

// Add adds a record that is to be set. Its old value may be nil if that is not known.
func (c *Coming) Add(key layout.Key, old, value []byte) {
	either := value
	if value == nil {
		either = old
	}
	switch key.Table {
	case layout.Retries:
		c.session = key.Major
	case layout.Sessions:
		c.session = key.Major
		c.setsSession = true
		c.spoke = spokeOf(layout.ParseSession(value).Deadline)
	case layout.Handles:
		c.session = key.Major
		c.handle = key.Minor
		c.inode = layout.ParseUint(either)
	case layout.Leases:
		c.lease = key.Major
		c.addLease(either)
	}
}

func (c *Coming) addLease(record []byte) {
	if record != nil {
		lease := layout.ParseLease(record)
		c.session = lease.Session
		c.inode = lease.Inode
		c.spoke = spokeOf(lease.Deadline)
	}
}

// Approach calls use for each position below count, in order, having asked for the memory of what describe said of it.
func (t *Tables) Approach(count int, describe func(int, *Coming), use func(int)) {
	const ringLength = 8
	var ring [ringLength]Coming
	for front := range count + int(stages) {
		if front < count {
			ring[front%ringLength] = Coming{}
			describe(front, &ring[front%ringLength])
		}
		for stage := max(front-count+1, 0); stage <= min(front, int(stages)-1); stage++ {
			t.Warm(&ring[(front-stage)%ringLength], Stage(stage))
		}
		if front >= int(stages) {
			use(front - int(stages))
		}
	}
}

// Warm asks for the memory of one stage.
func (t *Tables) Warm(c *Coming, stage Stage) {
	switch {
	case stage == SlotsStage:
		t.warmSlots(c)
	case stage == OwnersStage:
		t.warmOwners(c)
	case stage == ListsStage && c.session != 0:
		t.warmLists(c)
	case c.inode != 0:
	case stage == leaseSlotStage:
		t.stripe(c.lease).leases.warm(c.lease)
	case stage == leaseRecordStage && c.lease != 0:
		warm.List(t.leaseOf(c.lease).record)
	case stage == handleStage && c.handle != 0:
		closing := t.sessionOrBlank(c.session).handles.few.find(c.handle)
		warm.List(closing.value)
		t.stripe(closing.head).tenants.warm(closing.head)
	}
}

func (t *Tables) warmSlots(c *Coming) {
	if c.lease != 0 && c.inode == 0 {
		c.addLease(t.leaseOf(c.lease).record)
	}
	t.stripe(c.session).sessions.warm(c.session)
	t.stripe(c.inode).tenants.warm(c.inode)
	t.stripe(c.lease).leases.warm(c.lease)
	if c.spoke != 0 {
		warm.ObjectToWrite(t.Wheel.at(c.spoke))
	}
}

func (t *Tables) warmOwners(c *Coming) {
	if c.session != 0 {
		warm.ObjectToWrite(t.sessionOrBlank(c.session))
		warm.ObjectToWrite(t.lockOf(c.session))
	}
	if c.spoke != 0 {
		warm.ObjectToWrite(t.Wheel.at(t.Wheel.at(c.spoke).previous))
	}
	if c.lease == 0 {
		return
	}
	held := t.leaseOf(c.lease)
	neighbours := [...]uint64{held.previous, held.next}
	if held.record == nil {
		neighbours = t.tenantsOf(c.inode).chains
	} else {
		warm.ObjectToWrite(t.Wheel.at(held.timer))
	}
	for _, number := range neighbours {
		t.stripe(number).leases.warm(number)
	}
}

func (t *Tables) warmLists(c *Coming) {
	s := t.sessionOrBlank(c.session)
	s.retries.warm()
	if c.handle != 0 {
		s.handles.few.warm()
	}
	if c.lease != 0 {
		warm.RoomToWrite(s.leases.few, len(s.leases.few)+1)
		t.Wheel.warmNeighbours(t.leaseOf(c.lease).timer)
	}
	if c.setsSession {
		warm.ObjectToWrite(t.Wheel.at(s.timer))
	}
}

func (w *Wheel) warmNeighbours(id timerID) {
	if id != 0 && w.isTurning {
		warm.ObjectToWrite(w.at(w.at(id).previous))
		warm.ObjectToWrite(w.at(w.at(id).next))
	}
}

// WarmRetries is called before each of a list of sessions is given to RetriesOf, with those that follow.
func (t *Tables) WarmRetries(coming []uint64) {
	const stride = 4
	if len(coming) > 3*stride {
		t.stripe(coming[3*stride]).sessions.warm(coming[3*stride])
		warm.Object(&t.sessionOrBlank(coming[2*stride]).retries)
		t.sessionOrBlank(coming[stride]).retries.warm()
	}
}
