package monitor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

const (
	// askTicks is the time between two inquiries of one peer.
	askTicks = node.Tenth / 5
	// alarmTicks is how long a monitor is without a leader before it says why. It is
	// also how long a peer's answer shows that the peer is there.
	alarmTicks = node.Second
	// refillingDir holds a file for as long as the monitor is refilling, as in rejoin.Standing.
	refillingDir = "refilling"
)

// Note is a few bytes of memory that a warden keeps from one instance of its monitor to
// the next. It is lost with the warden, and never rolled back.
type Note interface {
	io.ReaderAt
	io.WriterAt
}

// noted is what a Note holds. Earlier releases read and write only its first fields.
type noted struct {
	rejoin.Note
	// ProvenAt is the note's folder again if the monitor was proven. It is no mere flag,
	// since an instance of an older release would leave that standing.
	ProvenAt rejoin.Folder
	// Stints has that in which the monitor was last admitted, and the latest of its peers.
	Stints rejoin.Stints
}

// joiner carries out package rejoin's rules: it asks the peers where they stand, answers
// them in turn, starts Raft once the gate admits this monitor, and says what is in the way.
type joiner struct {
	m        *Monitor
	gate     rejoin.Gate
	starts   rejoin.Starts
	stints   stints
	instance rejoin.Nonce
	// note is nil if the warden keeps none, and word is what it held when this instance began, or nil.
	note Note
	word *noted
	// vouchable is what the note says of this instance's folder, once it has been admitted.
	vouchable *rejoin.Note
	refilling bool
	// skippedTo is the term that this instance entered on an operator's word, or 0. See skippedTerms.
	skippedTo rejoin.Term
	// founders is nil unless all the monitors have been found ready to begin a new life.
	founders *rejoin.Change

	ticks node.Ticks
	// leaderless is how long this monitor has neither led nor followed.
	leaderless node.Ticks
	peers      [rejoin.MaxMonitors + 1]inquirer
}

// inquirer is what a joiner keeps for one peer.
type inquirer struct {
	// waiting is its latest inquiry, unless that has been answered. Only one answer
	// at a time waits for the disk, and answering is set while it does.
	waiting   *wire.Inquiry
	answering bool
	// revoked is its list of revocations, as it last told it.
	revoked []string
	// heardAt is when its last answer came.
	heardAt node.Ticks
	// standing is that answer, or nil.
	standing *wire.Standing
}

func newJoiner(m *Monitor, note Note) *joiner {
	monitors := len(m.cell.Monitors)
	return &joiner{
		m: m, note: note, instance: newInstance(m.env),
		gate: rejoin.NewGate(m.self(), generationOf(m.env.Self()), monitors), starts: rejoin.NewStarts(monitors),
	}
}

func newInstance(env node.Env) rejoin.Nonce { return rejoin.Nonce(node.Draw(env) | 1) }

// begin looks at what the folder and the warden say of earlier instances. A loss is
// put on record before anything can be written that would hide it.
func (j *joiner) begin() error {
	j.gate.KnowOfRecovery(rejoin.Term(j.m.cell.RecoveredAt))
	refuted := j.takeWardensWord()
	err := errors.Join(j.beginStint(), j.m.readWord(), j.m.readOwed())
	if err != nil {
		return err
	}
	marks, err := j.m.env.Disk().List(refillingDir)
	if err != nil {
		return err
	}
	j.refilling = len(marks) > 0 || refuted || j.stints.file.spoilt || j.m.replica.standing().Blank
	if !j.refilling || len(marks) > 0 {
		return nil
	}
	return disk.Touch(j.m.env.Disk(), refillingDir+"/log")
}

// takeWardensWord starts Raft at once if the folder holds all that an earlier instance noted.
// It reports whether the note shows that the folder does not.
func (j *joiner) takeWardensWord() (refuted bool) {
	if j.note == nil {
		return false
	}
	var noted noted
	reader := io.NewSectionReader(j.note, 0, int64(binary.Size(noted)))
	err := binary.Read(reader, binary.BigEndian, &noted.Note)
	if err != nil {
		return false // no instance has been admitted since the warden started
	}
	// What an earlier release did not write stays zero.
	_ = binary.Read(reader, binary.BigEndian, &noted.ProvenAt)
	_ = binary.Read(reader, binary.BigEndian, &noted.Stints)
	j.word = &noted
	if !j.gate.Vouch(noted.Note, j.m.replica.folder) {
		j.m.env.Log().Warn("the folder is older than the warden's note", "folder", j.m.replica.folder, "noted", noted.Folder)
		return true
	}
	j.m.env.Log().Info("admitted on the warden's word")
	j.vouchable = &noted.Note
	// A log that ends in a later term may have been written by an instance that had lost the proof with its disk.
	sameLog := j.m.replica.folder.Last.Term == noted.Folder.Last.Term
	if noted.ProvenAt == noted.Folder && sameLog {
		j.m.proof.Inherit()
	}
	j.m.replica.start(j.m.replica.folder.Term, j.m.replica.folder.Vote)
	return false
}

// saved must be called before anything that is new in the folder is acknowledged.
func (j *joiner) saved(folder rejoin.Folder) error {
	before := j.vouchable
	j.vouchable = new(j.gate.Saved(folder))
	if before != nil && folder.Term < j.skippedTo {
		// This write began before the operator's word. No later instance may get what that allowed without its term.
		j.vouchable.Floor = before.Floor
	}
	if j.refilling && j.gate.Settled() {
		j.refilling = false
		j.m.replica.disk.Do(func() error { return j.m.env.Disk().Remove(refillingDir) }, nil)
	}
	return j.writeNote()
}

// hearProbe follows a leader's probe. The note learns at once of a proof that is gained or lost.
func (j *joiner) hearProbe(probe *wire.ClockProbe) {
	before := j.m.proof.Proven()
	j.m.proof.Hear(probe, j.m.state.Round)
	if j.m.proof.Proven() == before {
		return
	}
	err := j.writeNote()
	if err != nil {
		j.m.env.Fail(err)
	}
}

func (j *joiner) writeNote() error {
	noted := noted{Stints: j.stints.known}
	switch {
	case j.note != nil && j.vouchable != nil:
		noted.Note = *j.vouchable
		if j.m.proof.Proven() {
			noted.ProvenAt = noted.Folder
		}
	case j.word != nil:
		// The folder that was noted may yet come back, without what this instance has learned of its peers.
		noted.Note, noted.ProvenAt = j.word.Note, j.word.ProvenAt
		noted.Stints[j.m.self()] = j.word.Stints[j.m.self()]
	default:
		return nil
	}
	return binary.Write(io.NewOffsetWriter(j.note, 0), binary.BigEndian, &noted)
}

// endUnvouched ends an instance that has turned out to lack what the monitor acknowledged. No folder satisfies
// the note that it leaves, so the next is refilling, and only its peers can admit it.
func (j *joiner) endUnvouched(reason error) {
	j.vouchable = &rejoin.Note{Folder: rejoin.Folder{Term: math.MaxUint64}}
	j.m.env.Fail(errors.Join(reason, j.writeNote()))
}

func (j *joiner) tick() {
	j.ticks++
	j.leaderless++
	if j.m.replica.hasLeader() {
		j.leaderless = 0
	}
	if j.ticks%askTicks == 1 {
		j.ask()
	}
	if j.leaderless < alarmTicks || j.ticks%node.Tenth != 0 {
		return
	}
	alarm := &wire.Message{Body: &wire.Message_Alarm{Alarm: j.obstacle()}}
	for _, gateway := range j.m.cell.Gateways {
		j.m.env.Send(gateway, alarm)
	}
}

func (j *joiner) ask() {
	for _, peer := range j.m.peers() {
		if j.gate.Asks(j.m.idOf(peer), j.m.replica.folder.Last) || j.leaderless > alarmTicks/2 {
			j.inquireOf(peer)
		}
	}
}

func (j *joiner) inquireOf(peer string) {
	inquiry := &wire.Inquiry{Instance: uint64(j.instance), Last: encodePosition(j.m.replica.folder.Last)}
	inquiry.Revocations = revocation.Edition(j.peers[j.m.idOf(peer)].revoked)
	inquiry.Repeated = j.gate.Repeats(j.m.replica.standing())
	j.m.env.Send(peer, j.m.withLife(&wire.Message{Body: &wire.Message_Inquiry{Inquiry: inquiry}, Stints: j.stints.encoded}))
}

// relinked tells a peer where this log ends before anything else. A machine that is put back with
// its memory keeps no link, so a leader learns of that before it counts this monitor again.
func (j *joiner) relinked(peer string) {
	if j.gate.Admitted() && j.gate.Heard(j.m.idOf(peer)) {
		j.inquireOf(peer)
	}
}

// ErrForgotten ends a leader that lacks entries which it made itself.
var ErrForgotten = errors.New("a follower has entries of this leader's that it has forgotten: its machine was put back to a snapshot")

func (j *joiner) asked(peer rejoin.ID, inquiry *wire.Inquiry) {
	r := j.m.replica
	if r.leads() && inquiry.Last.GetTerm() == r.term() && r.tail.last.Before(positionOf(inquiry.Last)) {
		j.endUnvouched(ErrForgotten)
		return
	}
	startOver := j.starts.Asked(peer, rejoin.Nonce(inquiry.Instance), positionOf(inquiry.Last), j.m.replica.acknowledgedBy(peer))
	if startOver {
		j.m.replica.startOver()
	}
	j.peers[peer].waiting = inquiry
}

// told takes the instances that came with one of Raft's messages.
func (j *joiner) told(peer rejoin.ID, encoded []uint64) {
	var instances rejoin.Instances
	for id, instance := range encoded[:min(len(encoded), len(instances))] {
		instances[id] = rejoin.Nonce(instance)
	}
	startOver := j.starts.Told(peer, instances)
	if startOver {
		j.m.replica.startOver()
	}
}

// stamp adds what must go with each message that counts towards a majority.
func (j *joiner) stamp(message *wire.Message) *wire.Message {
	message.Stints = j.stints.encoded
	message.OnAWord = j.m.words[j.m.self()]
	message.OwedRevocations = j.m.owed
	if !j.starts.Relays() {
		return message
	}
	for _, instance := range j.starts.Answered() {
		message.Instances = append(message.Instances, uint64(instance))
	}
	return message
}

// answer must be called when Raft has nothing ready. A leader sends entries before it has
// saved them, so an answer from the disk alone could leave out one that the asker acknowledged.
func (j *joiner) answer() {
	j.saveStints()
	for id := range j.peers {
		peer := &j.peers[id]
		if peer.waiting == nil || peer.answering || j.hidesFrom(peer.waiting) {
			continue
		}
		own := j.m.replica.standing()
		standing := &wire.Standing{
			Instance: peer.waiting.Instance, Repeated: peer.waiting.Repeated, Term: uint64(own.Term), Last: encodePosition(own.Last),
			Change: encodeChange(own.Roster.Last), Pending: own.Roster.Pending, Used: own.Used, Blank: own.Blank, Refilling: own.Refilling,
		}
		standing.Founding = j.founding()
		standing.Revoked = j.m.revocationsFor(peer.waiting)
		peer.waiting = nil
		peer.answering = true
		j.m.replica.afterSave(func() {
			peer.answering = false
			j.m.env.Send(j.m.nameOf(rejoin.ID(id)), j.m.withLife(&wire.Message{Body: &wire.Message_Standing{Standing: standing}, Stints: j.stints.encoded}))
		})
	}
}

func (j *joiner) hear(peer rejoin.ID, standing *wire.Standing) {
	if rejoin.Nonce(standing.Instance) != j.instance {
		return
	}
	j.peers[peer].heardAt, j.peers[peer].standing = j.ticks, standing
	if len(standing.Revoked) > 0 {
		j.peers[peer].revoked = standing.Revoked
	}
	j.gate.Hear(peer, rejoin.Standing{
		Term: rejoin.Term(standing.Term), Last: positionOf(standing.Last),
		Roster: rejoin.Roster{Last: decodeChange(standing.Change), Pending: standing.Pending},
		Used:   standing.Used, Blank: standing.Blank, Refilling: standing.Refilling,
	}, standing.Repeated)
	if j.otherLife() != "" {
		return
	}
	through, admits := j.gate.Decide(j.m.replica.standing())
	if admits {
		j.m.env.Log().Info("admitted by its peers", "term", through)
		j.m.replica.start(through, j.m.self())
	}
	j.beginLife()
}

// missing returns the peers that do not answer.
func (j *joiner) missing() (peers []rejoin.ID) {
	for _, name := range j.m.peers() {
		peer := j.m.idOf(name)
		if !j.gate.Heard(peer) || j.ticks-j.peers[peer].heardAt > alarmTicks {
			peers = append(peers, peer)
		}
	}
	return peers
}

// present returns a copy of the gate without the old answers of peers that are gone.
func (j *joiner) present() *rejoin.Gate {
	gate := j.gate
	for _, peer := range j.missing() {
		gate.Forget(peer)
	}
	return &gate
}

// outsiders returns the peers for which a copy answers that is not a member.
func (j *joiner) outsiders() (peers []rejoin.ID) {
	gate := j.present()
	for _, name := range j.m.peers() {
		peer := j.m.idOf(name)
		if gate.Heard(peer) && !gate.Member(peer, j.m.replica.standing()) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// waits reports whether the gate keeps this monitor from electing a leader.
func (j *joiner) waits() bool {
	return !j.gate.Admitted() || !j.gate.MayStand(j.m.replica.folder.Last)
}

// mayWaive reports whether the monitors that answer have long had no leader, and could go on by themselves.
func (j *joiner) mayWaive() bool {
	own := j.m.replica.standing()
	hindered := j.gate.Bereft(own) || j.present().Hindrance(own) != rejoin.NoHindrance || j.m.replica.contradiction != "" || j.otherLife() != ""
	return j.leaderless >= alarmTicks && !hindered
}

// waive goes on with the monitors that answer. It holds for this instance alone.
func (j *joiner) waive() error {
	gate := j.present()
	own := j.m.replica.standing()
	switch {
	case j.leaderless < alarmTicks:
		return errors.New("the cell has a leader, or lost it only just now")
	case !j.mayWaive() || !j.waits():
		return errors.New(j.obstacle())
	}
	j.m.env.Log().Warn("going on without the monitors that do not answer", "missing", j.m.describe(j.missing()...))
	j.gate = *gate
	through, admits := j.gate.Waive(own)
	switch {
	case admits:
		j.m.noteWord()
		j.skippedTo = through + skippedTerms
		j.m.replica.start(j.skippedTo, j.m.self())
	case j.gate.Floor() != gate.Floor():
		j.m.noteWord()
		j.skippedTo = through + skippedTerms
		j.m.replica.enterTerm(uint64(j.skippedTo))
	}
	return nil
}

// obstacle tells an operator why this monitor has no leader, and what to do.
func (j *joiner) obstacle() string {
	self := j.m.describe(j.m.self())
	own := j.m.replica.standing()
	outsiders := j.outsiders()
	missing := j.m.describe(append(j.missing(), outsiders...)...)
	hindrance := j.present().Hindrance(own)
	switch {
	case j.otherLife() != "":
		return self + j.otherLife()
	case j.m.replica.contradiction != "":
		return fmt.Sprintf("%s stays out and keeps its log, which contradicts the leader's (%s): see `ledgerline recover`", self, j.m.replica.contradiction)
	case j.missing() == nil && j.gate.Bereft(own):
		return self + " and every other monitor have empty logs, but the cell has begun before, or lacks a permit to begin: mount their data folders, " +
			"or run `ledgerline recover` if those are lost. If the cell is new, run `ledgerline begin` on each machine's folder, and let its warden write there"
	case j.missing() == nil && !j.present().Member(j.m.self(), own):
		return self + " has moved or been replaced, and counts only once a majority of the others has recorded it as the monitor"
	case hindrance == rejoin.Minority && outsiders != nil:
		return fmt.Sprintf("%s hears no majority of the monitors, and waits for %s: one that has moved counts only once a majority without it "+
			"has recorded that, and if none can return, run `ledgerline recover`", self, missing)
	case hindrance == rejoin.Minority:
		return fmt.Sprintf("%s hears no majority of the monitors, and waits for %s: if too few can ever return, see docs/operating/RECOVERY.md", self, missing)
	case hindrance == rejoin.Superseded && j.waits():
		return fmt.Sprintf("%s hears only logs from before the cell's last recovery, and waits for a monitor with the new one: if none is left, run `ledgerline recover`. "+
			"If that recovery was never installed, remove recovered/%s from the deployment's and the machines' folders, and restart the wardens", self, j.m.cell.Name)
	case missing == "" && !j.gate.Admitted() && !j.gate.Repeats(own):
		// With enough witnesses it only waits for their second answers, and no log is empty.
		return self + " has an empty log, and so has another monitor, or one of the two has only a part of its own: run `ledgerline recover`, " +
			"or `ledgerline admit --accept-loss` if the log that is left is known to be current"
	case missing == "" || !j.waits():
		return self + " has no leader"
	case hindrance == rejoin.Loss:
		return fmt.Sprintf("%s waits for %s, which may hold the only copy of what a lost disk held: "+
			"if that machine is lost too, replace it and run `ledgerline recover`", self, missing)
	}
	return fmt.Sprintf("%s waits for %s: if no other monitor's disk was rolled back, `ledgerline admit` goes on without it", self, missing)
}

// describe names monitors with their machines. A warden knows better than the layout that this instance began with.
func (m *Monitor) describe(monitors ...rejoin.ID) string {
	var names []string
	for _, id := range monitors {
		name := m.nameOf(id)
		machine := m.census.Of(name).Process.GetMachine()
		if machine == "" {
			machine = m.cell.MonitorMachines[name]
		}
		names = append(names, name+" on machine "+machine)
	}
	return strings.Join(names, " and ")
}
