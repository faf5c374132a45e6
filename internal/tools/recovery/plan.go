package recovery

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// Choices are the operator's.
type Choices struct {
	// Without names folders to leave out, and Trust those whose word alone is proof.
	Without, Trust []string
	// Restore names folders that were decommissioned, and that their executors are to run on again.
	Restore []string
	// AcceptLoss lets the recovery go on although the folders do not show that nothing is lost.
	AcceptLoss bool
	// Revoked are the entries that the operator has noted, which may be in rounds that are lost.
	Revoked []string
}

// Plan is what a recovery has found, and would do.
type Plan struct {
	cell    *cluster.Cell
	origin  Origin
	choices Choices
	// folders is all that were gathered. Those that count are among executors or monitors.
	folders, executors, monitors []*Folder
	unheardMachines              []string
	// restored holds, by executor, the folder that the operator has chosen for it.
	restored map[string]*Folder
	// confirmed is as in Gathered, by machine.
	confirmed map[string]map[string]voter.Confirmed

	// reached is as in Log.
	reached map[string]map[string]uint64

	// latestLife is the highest that any machine or folder knows of, and lives has that of each folder which shows one.
	latestLife uint64
	lives      map[*Folder]*wire.Life

	prover  *prover
	history *history
	// hasBegun says that some folder proves a checkpoint, or is left out with one.
	hasBegun bool
	// fork is nil unless the folders hold two histories. Then nothing below is known.
	fork *fork
	// kept is the newest copy of the monitors' state, or nil if no folder has one.
	kept *wire.State
	// revoked is all that any copy or log has revoked.
	revoked []string
	// seats are the executors that may have confirmed the last rounds, and
	// missingSeats those of them whose journals are not here.
	seats, missingSeats []string
}

// Decide works out a cell's new log from what was gathered on its machines.
func Decide(cell *cluster.Cell, trust pki.Trust, gathered []*Gathered, choices Choices) (*Plan, error) {
	p := &Plan{cell: cell, origin: Origin{Cluster: trust.Fingerprint(), Cell: cell.Name}, choices: choices, lives: map[*Folder]*wire.Life{}}
	err := p.takeFolders(gathered)
	if err != nil {
		return nil, err
	}
	p.prover = newProver(trust, cell.Name, p.executors, choices.Trust)
	certificates := provenCertificates(p.executors, p.prover)
	p.fork = findFork(certificates)
	p.hasBegun = len(certificates) > 0 && certificates[len(certificates)-1].item.Round > 0 ||
		slices.ContainsFunc(p.folders, func(f *Folder) bool { return p.leavesOut(f) && len(f.Certificates) > 0 })
	p.takeCopies()
	// The log must begin at a checkpoint whose changes a running executor can serve.
	// One whose store is half built may forget them all when it starts.
	certificates = slices.DeleteFunc(certificates, func(c held[*wire.Certificate]) bool {
		return !p.staysInUse(c.folder) || !p.holdsState(c.folder)
	})
	p.traceHistory(certificates)
	p.bridgeGap(p.avoidLoneCheckpoints(certificates))
	p.takeRevocations()
	p.findSeats()
	err = p.checkRules()
	if err != nil {
		return nil, fmt.Errorf("%w; that release must also recover it", err)
	}
	return p, nil
}

// checkRules refuses a history that this release could not go on from. The new log begins at its last certificate.
func (p *Plan) checkRules() error {
	if p.fork != nil {
		return nil // the operator has yet to choose one
	}
	var rules []meta.Rules
	if count := len(p.history.certificates); count > 0 && p.history.certificates[count-1].Round > 0 {
		rules = append(rules, wire.RulesOf(p.history.certificates[count-1]))
	}
	for _, entry := range p.history.replayed() {
		round := new(wire.Round)
		_ = proto.Unmarshal(entry.Round, round) // it was committed
		rules = append(rules, wire.RulesOf(round))
	}
	if rules == nil {
		return nil
	}
	err := node.CheckRules(slices.Max(rules))
	if err == nil && slices.Min(rules) < meta.OldestRules {
		return node.ErrJustSwitched
	}
	return err
}

func (p *Plan) traceHistory(certificates []held[*wire.Certificate]) {
	p.history = newHistory(p.firstState().Checkpoints[0], certificates)
	if p.fork == nil {
		p.fork = p.history.extend(p.executors, p.monitors, p.prover)
	}
}

// bridgeGap goes back to earlier certificates if the newest are of one variant alone, and do not
// reach the others' stores. A liar can leave such a gap. Nothing is lost by going back, provided
// that the journals lead from there to the same last round.
func (p *Plan) bridgeGap(certificates []held[*wire.Certificate]) {
	newest := p.history
	for p.fork == nil && len(p.storeVariants()) < 2 {
		oldest := p.history.certificates[0].Number
		certificates = slices.DeleteFunc(certificates, func(c held[*wire.Certificate]) bool { return c.item.Number >= oldest })
		p.traceHistory(certificates)
		if p.history.base().Number >= oldest || p.history.lastRound() < newest.lastRound() {
			p.history = newest
			return
		}
	}
}

func (p *Plan) firstState() *state.State { return state.First(new(p.cell.Describe())) }

func (p *Plan) takeFolders(gathered []*Gathered) error {
	heard := map[string]bool{}
	p.confirmed = map[string]map[string]voter.Confirmed{}
	p.reached = map[string]map[string]uint64{}
	for _, g := range gathered {
		if g.Origin != p.origin {
			return fmt.Errorf("what was gathered on %s is not of this cluster's %s", g.Machine, p.cell.Name)
		}
		if heard[g.Machine] {
			return fmt.Errorf("two of the files were gathered on %s: give the later one", g.Machine)
		}
		heard[g.Machine] = true
		p.latestLife = max(p.latestLife, g.Life)
		p.folders = append(p.folders, g.Folders...)
		p.confirmed[g.Machine] = p.marksIn(g)
		p.reached[g.Machine] = reachedIn(g.Folders)
	}
	for _, n := range p.cell.Nodes {
		if n.Kind != node.Gateway && !heard[n.Machine] && !slices.Contains(p.unheardMachines, n.Machine) {
			p.unheardMachines = append(p.unheardMachines, n.Machine)
		}
	}
	place := func(f *Folder) int {
		return slices.IndexFunc(p.cell.Nodes, func(n cluster.Node) bool { return n.ID == f.Node })
	}
	slices.SortStableFunc(p.folders, func(a, b *Folder) int { return place(a) - place(b) })
	for _, name := range slices.Concat(p.choices.Without, p.choices.Trust, p.choices.Restore) {
		if !slices.ContainsFunc(p.folders, func(f *Folder) bool { return f.Name == name }) {
			return fmt.Errorf("no folder named %q was gathered", name)
		}
	}
	for _, f := range p.folders {
		switch {
		case p.leavesOut(f):
		case f.isMonitors():
			p.monitors = append(p.monitors, f)
		default:
			p.executors = append(p.executors, f)
		}
	}
	return p.takeRestored()
}

func (p *Plan) takeRestored() error {
	p.restored = map[string]*Folder{}
	for _, f := range p.folders {
		switch {
		case !slices.Contains(p.choices.Restore, f.Name):
		case !f.canBeRestored() || p.leavesOut(f):
			return fmt.Errorf("%s cannot be restored: it must hold a whole store, be on its executor's machine, and not be left out", f.Name)
		case p.restored[f.Node] != nil:
			return fmt.Errorf("%s cannot run on both %s and %s", f.Node, p.restored[f.Node].Name, f.Name)
		default:
			p.restored[f.Node] = f
		}
	}
	return nil
}

func (p *Plan) leavesOut(f *Folder) bool { return slices.Contains(p.choices.Without, f.Name) }

// staysInUse reports whether an executor will run on a folder, which its warden sets aside if it is decommissioned.
func (p *Plan) staysInUse(f *Folder) bool {
	if p.restored[f.Node] != nil {
		return p.restored[f.Node] == f
	}
	decommissioned := slices.ContainsFunc(p.kept.GetDirectives(), func(s *wire.Directive) bool {
		return s.Id == f.Node && s.Decommissioned >= f.Incarnation
	})
	return f.inUse() && !decommissioned
}

// takeCopies finds the newest signed copy of the monitors' state, and the revocations in all.
func (p *Plan) takeCopies() {
	for _, f := range p.folders {
		stateCopy := f.Kept.GetCopy()
		if stateCopy == nil || !p.prover.signed(f, stateCopy.Signed(), stateCopy.Signature) {
			continue
		}
		s := new(wire.State)
		err := proto.Unmarshal(stateCopy.State, s)
		if err != nil {
			continue
		}
		p.revoked = append(p.revoked, s.Revoked...)
		p.noteLife(f, s)
		if !p.leavesOut(f) && (p.kept == nil || p.kept.Before(s)) {
			p.kept = s
		}
	}
}

// takeRevocations adds to those of the copies. One is for good, so it counts wherever a monitor has vouched for it.
func (p *Plan) takeRevocations() {
	for _, f := range p.folders {
		p.revoked = slices.Concat(p.revoked, f.Revoked, p.journaledRevocations(f))
	}
	for _, round := range p.history.rounds {
		p.revoked = append(p.revoked, round.decoded.Control.GetRevoke()...)
	}
	p.revoked = append(p.revoked, p.choices.Revoked...)
	slices.Sort(p.revoked)
	p.revoked = slices.Compact(p.revoked)
}

// journaledRevocations also finds those from before the new log begins, which may have reached no copy.
func (p *Plan) journaledRevocations(f *Folder) (serials []string) {
	hashes := map[uint64][]byte{}
	for _, c := range slices.Concat(p.firstState().Checkpoints, f.Certificates) {
		hashes[c.Round] = c.Hash
	}
	for _, r := range f.Rounds {
		hashes[r.Number] = r.Hash
		round := new(wire.Round)
		err := proto.Unmarshal(r.Round, round)
		if err != nil || len(round.Control.GetRevoke()) == 0 {
			continue
		}
		if bytes.Equal(r.Hash, wire.RoundHash(hashes[r.Number-1], r.Number, r.Round)) && p.prover.provesRound(f, r) {
			serials = append(serials, round.Control.Revoke...)
		}
	}
	return serials
}

// findSeats lists all who may have held a seat after the history's last round. A write
// was confirmed only once two of them had journaled it, so one honest journal holds it.
func (p *Plan) findSeats() {
	if p.kept == nil {
		return
	}
	places := slices.Clone(p.kept.Seats)
	for len(places) < wire.MaxPlaces {
		places = append(places, new(wire.Seat))
	}
	for _, round := range p.history.rounds {
		if round.Number > p.kept.Round {
			followSeats(places, round.decoded.Control)
		}
	}
	for _, seat := range places[:wire.SeatCount] {
		p.seats = append(p.seats, seat.GetExecutor())
	}
	for _, e := range p.kept.Ejections {
		if e.WasSeated && e.WallTime > p.history.lastWallTime() {
			p.seats = append(p.seats, e.Executor)
		}
	}
	slices.Sort(p.seats)
	p.seats = slices.DeleteFunc(slices.Compact(p.seats), func(id string) bool { return id == "" })
	for _, id := range p.seats {
		if !slices.ContainsFunc(p.executors, func(f *Folder) bool { return f.Node == id && p.hasCurrentJournal(f) }) {
			p.missingSeats = append(p.missingSeats, id)
		}
	}
}

func followSeats(places []*wire.Seat, c *wire.Control) {
	for _, seating := range c.GetSeatings() {
		places[seating.Index] = seating.Seat
	}
	for _, promotion := range c.GetPromotions() {
		places[promotion.Seat] = &wire.Seat{Executor: promotion.Executor}
	}
}

// usualLag is how many checkpoints a healthy executor's checkpoint log may be behind the newest.
const usualLag = 12

// hasCurrentJournal tells a seat's folder from an old copy of it. The journal alone
// cannot: a power cut takes the rounds since the last write, which are not synced.
func (p *Plan) hasCurrentJournal(f *Folder) bool {
	base := p.history.base()
	_, last := roundsIn(f)
	return f.Trouble == "" && len(f.Rounds) > 0 && (last >= base.Round || p.checkpointOf(f)+usualLag >= base.Number)
}

func roundsIn(f *Folder) (first, last uint64) {
	for i, r := range f.Rounds {
		if i == 0 || r.Number < first {
			first = r.Number
		}
		last = max(last, r.Number)
	}
	return first, last
}

// holdsState tells a copy of the cell's state from the store that an executor makes itself in an empty folder.
func (p *Plan) holdsState(f *Folder) bool {
	return f.HoldsStore && (len(f.Certificates) > 0 || !p.hasBegun)
}

// checkpointOf is the newest that a folder claims to hold.
func (p *Plan) checkpointOf(f *Folder) (number uint64) {
	for _, c := range f.Certificates {
		number = max(number, c.Number)
	}
	if number == 0 && p.holdsState(f) {
		return p.firstState().Certified
	}
	return number
}

// keepsStore reports whether an executor can go on from its store, by the kept checkpoints.
func (p *Plan) keepsStore(f *Folder) bool {
	return p.staysInUse(f) && p.holdsState(f) && p.checkpointOf(f) >= p.history.certificates[0].Number && p.surplusOf(f).none()
}

// surplus is what an executor's folder holds that the new log would not.
type surplus struct {
	certificates, rounds, writes int
	// proven is how many of those are real, and come after rounds that no folder holds.
	proven int
}

func (s surplus) none() bool { return s.certificates+s.rounds == 0 }

func (p *Plan) surplusOf(f *Folder) (s surplus) {
	for _, c := range f.Certificates {
		if !p.history.contradicts(c) {
			continue
		}
		proven := p.prover.provesCertificate(f, c)
		if proven && c.Round <= p.history.lastRound() && !p.leavesOut(f) {
			continue // the seats make it again as they replay
		}
		s.certificates++
		if proven {
			s.proven++
		}
	}
	for _, r := range f.Rounds {
		if !p.history.lacks(r) {
			continue
		}
		s.rounds++
		s.writes += writesIn(r.Round)
		if p.prover.provesRound(f, r) {
			s.proven++
		}
	}
	return s
}

func writesIn(encoded []byte) (writes int) {
	round := new(wire.Round)
	_ = proto.Unmarshal(encoded, round) // a forged round counts for what can be read of it
	for _, bundle := range round.Writes {
		writes += int(bundle.Count)
	}
	return writes
}

// storeVariants lists the variants that have a store to go on from at once.
func (p *Plan) storeVariants() (variants []string) {
	for _, f := range p.executors {
		if p.keepsStore(f) && p.checkpointOf(f) <= p.history.base().Number && !slices.Contains(variants, f.Variant) {
			variants = append(variants, f.Variant)
		}
	}
	return variants
}

// trustedStore returns an executor whose store the operator trusts, or "".
func (p *Plan) trustedStore() string {
	for _, f := range p.executors {
		if p.keepsStore(f) && slices.Contains(p.choices.Trust, f.Name) {
			return f.Node
		}
	}
	return ""
}

// Log returns the new log, or an error if the plan has obstacles. Its first leader adds a leap, even
// if nothing seems lost, since folders that are all old copies look just like the true ones.
func (p *Plan) Log(now time.Time) (*Log, error) {
	obstacles := p.obstacles()
	if len(obstacles) > 0 {
		return nil, ErrObstacles
	}
	kept := p.kept
	if kept == nil {
		kept = p.firstState().State
	}
	// This is the new log's term, which must be above every old log's although this clock may be slow.
	if last := time.Unix(0, p.history.lastWallTime()); last.After(now) {
		now = last
	}
	recoveredAt := wire.LifeAfter(p.latestLife, now)
	for _, f := range p.monitors {
		recoveredAt = max(recoveredAt, f.Term+1)
	}
	end, _ := p.history.end()
	first := state.Recovered(kept, p.history.certificates, end, recoveredAt)
	first.Revoked = p.revoked
	if p.isLossless() {
		first.LosslessRecovery = recoveredAt
	}
	encoded, err := proto.Marshal(first.State)
	if err != nil {
		return nil, err
	}
	log := &Log{Origin: p.origin, State: encoded, LeftOut: p.choices.Without, Restored: p.choices.Restore, Reached: p.reached}
	for _, round := range p.history.replayed() {
		log.Rounds = append(log.Rounds, round.Round)
	}
	return log, nil
}
