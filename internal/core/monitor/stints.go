package monitor

import (
	"errors"

	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Of two machines that run one monitor, only the one that was admitted last counts (rejoin.Stints, journal/twin-machines.md).

// ErrSuperseded ends an instance whose peers know a later stint of its monitor.
var ErrSuperseded = errors.New("this monitor has since been started on another machine")

// outbidTicks is the least time between two claims of one instance, since each costs its peers a sync.
const outbidTicks = node.Second

// stints is what an instance knows of every monitor's stint.
type stints struct {
	known rejoin.Stints
	// encoded is known as it goes with each message. It is replaced, and never changed.
	encoded []uint64
	file    stintFile
	unsaved bool
	// mayOutbidAt is in the joiner's ticks.
	mayOutbidAt node.Ticks
}

func (s *stints) changed() {
	s.encoded = make([]uint64, 0, 2*rejoin.MaxMonitors)
	for _, stint := range s.known[1:] {
		s.encoded = append(s.encoded, stint.Rank, uint64(stint.Draw))
	}
	s.unsaved = true
}

func decodeStints(encoded []uint64) (told rejoin.Stints) {
	for i := range min(len(encoded)/2, rejoin.MaxMonitors) {
		told[i+1] = rejoin.Stint{Rank: encoded[2*i], Draw: rejoin.Nonce(encoded[2*i+1])}
	}
	return told
}

// beginStint goes on with the stint in the warden's note, or else claims a new one.
func (j *joiner) beginStint() error {
	s, self := &j.stints, j.m.self()
	var err error
	s.known, err = s.file.read(j.m.env.Disk())
	if err != nil {
		return err
	}
	var noted rejoin.Stints
	if j.word != nil {
		noted = j.word.Stints
	}
	s.known.Learn(noted, &j.gate)
	switch {
	case noted[self].Rank > 0:
		s.known[self] = noted[self]
	case !j.gate.Admitted():
		j.claimAfter(s.known[self])
	case s.known[self].Rank == 0:
		// The warden vouches for an instance of an earlier release. No peer is asked, so this must outbid nobody who did ask.
		s.known[self] = rejoin.Stint{Rank: 1, Draw: j.instance}
	}
	s.changed()
	return nil
}

// claimAfter takes the clock for a guess at a rank above all that the peers know. A wrong one costs a second claim.
func (j *joiner) claimAfter(last rejoin.Stint) {
	guess := uint64(max(j.m.env.Wall().UnixMilli(), 2))
	j.stints.known[j.m.self()] = rejoin.Stint{Rank: max(last.Rank+1, guess), Draw: j.instance}
}

// hearStints must see each message that may count towards an admission or a majority. It reports whether that may be heeded.
func (j *joiner) hearStints(from *node.Peer, message *wire.Message) bool {
	s, self, sender := &j.stints, j.m.self(), j.m.idOf(from.ID)
	if len(message.Stints) == 0 {
		// It is of an earlier release: the monitor itself, which has been taken back to that, or a twin that was never upgraded.
		return s.known[sender].Rank == 0 || !from.Unplaced
	}
	told := decodeStints(message.Stints)
	news := s.known.Learn(told, &j.gate)
	if news {
		s.changed()
		err := j.writeNote()
		if err != nil {
			j.m.env.Fail(err)
			return false
		}
	}
	if s.known[self].Before(told[self]) {
		j.giveWayTo(told[self])
		return false
	}
	heeds := s.known.Heeds(sender, told)
	if !heeds && message.GetInquiry() != nil {
		// This answers no instance, and only tells the asker what it must outbid.
		j.m.env.Send(from.ID, &wire.Message{Body: &wire.Message_Standing{Standing: new(wire.Standing)}, Stints: s.encoded})
	}
	return heeds
}

// giveWayTo follows the news that this monitor has a later stint. What was done in that, this disk
// lacks as if it had been rolled back, so it must be admitted from the beginning.
func (j *joiner) giveWayTo(later rejoin.Stint) {
	if j.gate.Admitted() {
		j.endUnvouched(ErrSuperseded)
		return
	}
	for _, peer := range j.m.peers() {
		j.gate.Forget(j.m.idOf(peer))
	}
	j.instance = newInstance(j.m.env)
	if j.ticks >= j.stints.mayOutbidAt {
		j.stints.mayOutbidAt = j.ticks + outbidTicks
		j.claimAfter(later)
		j.stints.changed()
	}
}

// saveStints uses the log's worker, so that an answer which waits for the log waits for this too.
func (j *joiner) saveStints() {
	s := &j.stints
	if !s.unsaved {
		return
	}
	s.unsaved = false
	known := s.known
	j.m.replica.disk.Do(func() error { return s.file.write(j.m.env.Disk(), known) }, nil)
}
