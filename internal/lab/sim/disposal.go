package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	checkpointLog "ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/variant/model"
)

// oldDisk is the folder of an executor's earlier incarnation.
type oldDisk struct {
	incarnation uint64
	disk        *simdisk.Disk
}

// stores is what has become of a site's earlier incarnations.
type stores struct {
	// cramped says that its disk has no room for two stores.
	cramped bool
	aside   *oldDisk
	// former has every earlier folder, deleted or not. Only the oracle reads it.
	former []oldDisk
}

// One executor in crampedOdds has no room for two stores.
const crampedOdds = 5

var errCramped = errors.New("its disk has no room for a second store")

// disposalCell is what a warden's layout and authority would say.
func (w *world) disposalCell() *disposal.Cell {
	cell := &disposal.Cell{Monitors: w.cell.Monitors, Identify: w.identify}
	for _, s := range w.sitesOf(node.Executor) {
		cell.Executors = append(cell.Executors, disposal.Executor{ID: s.ID, Variant: s.Variant, Machine: s.machine.warden.ID, FirstIncarnation: 1})
	}
	return cell
}

func (w *world) identify(certificate []byte) (*node.Peer, error) {
	for _, s := range slices.Concat(w.sitesOf(node.Executor), w.sitesOf(node.Monitor)) {
		if slices.Equal(s.Certificate, certificate) {
			return s.Peer, nil
		}
	}
	return nil, fmt.Errorf("nobody has the certificate %q", certificate)
}

// vacate reports whether a decommissioned executor now has an empty folder.
func (d *warden) vacate(s *site) bool {
	if d.isAhead(s, s.disk) {
		s.waiting = disposal.Ahead
		return false
	}
	var obstacle error
	if s.cramped {
		obstacle = errCramped
	} else if s.aside != nil {
		obstacle = disposal.ErrOneIsAside
	}
	old := oldDisk{s.Incarnation, s.disk}
	switch {
	case obstacle == nil:
		d.w.count("stores set aside")
		s.aside = &old
	case d.mayDelete(s, s.Incarnation), s.cramped && d.site.reports.MayDeleteInPlace(d.w.disposalCell(), s.ID, s.Incarnation, d.Now()):
		d.w.count("stores deleted in place")
		d.w.oracle.deleted(s, s.Incarnation)
	default:
		s.waiting = disposal.Waiting(obstacle)
		return false
	}
	s.former = append(s.former, old)
	s.disk = newDisk()
	s.waiting = ""
	return true
}

func (d *warden) deleteOldStores() {
	for _, s := range d.nodes {
		if s.aside != nil && d.mayDelete(s, s.aside.incarnation) && !d.isAhead(s, s.aside.disk) {
			d.w.count("stores deleted")
			d.w.oracle.deleted(s, s.aside.incarnation)
			s.aside = nil
		}
	}
}

func (d *warden) mayDelete(s *site, incarnation uint64) bool {
	return d.site.reports.MayDelete(d.w.disposalCell(), s.ID, incarnation, d.Now())
}

func (d *warden) isAhead(s *site, folder *simdisk.Disk) bool {
	newest, _ := executor.NewestProven(folder.Backup(), d.w.identify) // a backup has no faults
	ahead := d.site.reports.Lack(d.w.disposalCell(), s.ID, newest)
	if ahead {
		d.w.count("stores found ahead")
	}
	return ahead
}

// decommissioning is a committed directive, as the oracle reads it from the rounds.
type decommissioning struct {
	executor           string
	incarnation, round uint64
	wrong, useless     bool
}

// noteDecommissionings follows a round's ejections, and the seats that a rotation may retire.
func (t *truth) noteDecommissionings(round uint64, c *wire.Control) {
	for _, e := range c.GetEjections() {
		if e.Rebuild {
			lied := e.Reason == wire.Ejection_WRONG || e.Reason == wire.Ejection_EARLY
			useless := e.Reason == wire.Ejection_DAMAGED || e.Reason == wire.Ejection_STRANDED
			t.decommissionings = append(t.decommissionings, decommissioning{e.Executor, e.Incarnation, round, lied, useless})
		}
	}
	for _, seating := range c.GetSeatings() {
		t.seatedAs[seating.Seat.GetExecutor()] = seating.Seat.GetIncarnation()
	}
	if c.GetRetire() != "" && !c.Relief {
		t.decommissionings = append(t.decommissionings, decommissioning{c.Retire, t.seatedAs[c.Retire], round, false, false})
	}
}

// decommissioningOf returns the first that covers an incarnation.
func (t *truth) decommissioningOf(executor string, incarnation uint64) (decommissioning, bool) {
	i := slices.IndexFunc(t.decommissionings, func(c decommissioning) bool { return c.executor == executor && c.incarnation >= incarnation })
	if i < 0 {
		return decommissioning{}, false
	}
	return t.decommissionings[i], true
}

// deleted judges a deletion by what the other disks really hold.
func (o *oracle) deleted(s *site, incarnation uint64) {
	o.w.note(s.ID, "loses the store of incarnation %d", incarnation)
	directive, decommissioned := o.decommissioningOf(s.ID, incarnation)
	if !decommissioned {
		o.w.violate(Kept, "incarnation %d of %s was deleted with no directive", incarnation, s.ID)
		return
	}
	needed := wire.SeatCount
	variants := map[string]int{}
	var twice []string
	for _, other := range o.w.sitesOf(node.Executor) {
		if !o.outlasts(other, directive.round) {
			continue
		}
		variants[other.Variant]++
		if variants[other.Variant] == 2 {
			twice = append(twice, other.Variant)
		}
	}
	if len(twice) >= 2 && (directive.useless || slices.Contains(twice, s.Variant)) {
		return
	}
	if directive.wrong {
		needed--
		delete(variants, s.Variant)
	}
	if len(variants) < needed {
		o.w.violate(Kept, "incarnation %d of %s was deleted while only %v held the state after round %d", incarnation, s.ID, variants, directive.round)
	}
}

// outlasts reports whether a site has had a durable copy of the state after a round,
// in an incarnation that was not decommissioned by then. No warden can know of a lie or
// of a disk that was lost a moment ago, so those sites pass.
func (o *oracle) outlasts(s *site, round uint64) bool {
	return slices.ContainsFunc(append(slices.Clone(s.former), oldDisk{s.Incarnation, s.disk}), func(held oldDisk) bool {
		directive, decommissioned := o.decommissioningOf(s.ID, held.incarnation)
		if decommissioned && directive.round <= round {
			return false
		}
		number, whole := o.survives(held.disk)
		return s.lied || s.diskHarmed || whole && o.checkpoints[number].round > round
	})
}

// stated holds the first DURABILITY statement of each instance to what a power cut would leave.
func (o *oracle) stated(by *process, durability *wire.Statement) {
	if durability == nil || by.stated || by.site.lied || by.site.diskHarmed {
		return
	}
	by.stated = true
	number, whole := o.survives(by.site.disk)
	if !whole || number < durability.Number {
		o.w.violate(Kept, "%s signed for checkpoint %d, but a power cut would leave it at %d (whole: %v)", by.self.ID, durability.Number, number, whole)
	}
}

// survives rebuilds a store from nothing but what is synced in its folder. It
// returns the checkpoint that this reaches, and whether the state there is whole and right.
func (o *oracle) survives(folder *simdisk.Disk) (number uint64, whole bool) {
	synced := folder.Backup()
	s := &store{Store: model.New(), sums: map[uint64]uint64{}}
	for i := range s.files {
		err := s.read(synced, i)
		if err != nil {
			return 0, false
		}
	}
	changes := map[uint64]record.Batch{}
	digests := map[uint64][]byte{}
	err := checkpointLog.Read(synced, func(number uint64, c *wire.Certificate, batch record.Batch) error {
		if c != nil {
			digests[number] = c.Digest
		} else {
			changes[number] = slices.Clone(batch)
		}
		return nil
	})
	number, newest := s.Marks()
	for {
		digest := sha256.Sum256(changes[number+1])
		if !slices.Equal(digest[:], digests[number+1]) {
			break
		}
		number++
		s.contents.apply(changes[number])
	}
	resyncing := synced.Bytes("resync") > 0
	return number, err == nil && !resyncing && number >= newest && s.contents.sum == o.checkpoints[number].sum
}
