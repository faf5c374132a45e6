package client

import (
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

// Status is the state of every cell. Its JSON is that of `ledgerline status --json`.
type Status struct {
	Cells []CellStatus `json:"cells"`
}

// CellStatus is the monitor's picture of one cell.
type CellStatus struct {
	Name string `json:"name"`
	// Error says why nothing is known of the cell.
	Error string `json:"error,omitempty"`
	// Stale says that no gateway hears the monitor's leader. Voting is then 0,
	// and the rest is the last that was heard.
	Stale bool `json:"stale,omitempty"`
	// NotAnswering says that the gateway which was asked has had no voted reply for 0.7 s.
	NotAnswering bool   `json:"not_answering,omitempty"`
	Leader       string `json:"leader"`
	Epoch        uint64 `json:"epoch"`
	Round        uint64 `json:"round"`
	// Voting counts the seats whose votes on fresh rounds are arriving and matching.
	Voting int `json:"voting"`
	// LoadPercent is how much of its capacity is in use: of its pace when it was last full, or else of its rated load.
	LoadPercent int `json:"load_percent"`
	// RoomBytes is about how much the median executor's disk has free beyond its reserve. It is nil if that is not known.
	RoomBytes *uint64 `json:"room_bytes,omitempty"`
	// Checkpoint is the last that was certified.
	Checkpoint  uint64    `json:"checkpoint"`
	WallTime    time.Time `json:"wall_time,omitzero"`
	LeaseTimeMS uint64    `json:"lease_time_ms"`
	Alarms      []string  `json:"alarms"`
	// Trusted is the executor whose copy alone is believed, and Quarantined the
	// variant that may not be seated.
	Trusted     string `json:"trusted,omitempty"`
	Quarantined string `json:"quarantined,omitempty"`
	Nodes       []Node `json:"nodes"`
	// Ejections are the latest, and each variant's latest lies, oldest first.
	Ejections []Ejection `json:"ejections"`
	Counters  Counters   `json:"counters"`
	// LostBelow is 0 until the cell is recovered. The versions and inodes of any writes that were lost were below it, in the cell's own numbers.
	// This release gives meta.MaxNumber, since no lower bound is sure.
	LostBelow uint64 `json:"lost_below,omitempty"`
	// Unchecked are the rounds that rest on two seats alone, oldest first.
	Unchecked []UncheckedRounds `json:"unchecked,omitempty"`
	// Rules is the version of the specification that the cell follows. It is 0 until the first round, and never falls.
	Rules meta.Rules `json:"rules"`
	// AttestedRules is the newest that every node's program has, but at most the next after Rules. The cell can be switched to it.
	AttestedRules meta.Rules `json:"attested_rules"`
}

// UncheckedRounds are some that no third vote or replay corroborated in time. Began is zero if it is not known.
type UncheckedRounds struct {
	FirstRound uint64    `json:"first_round"`
	LastRound  uint64    `json:"last_round"`
	Began      time.Time `json:"began,omitzero"`
	Ended      time.Time `json:"ended"`
}

func uncheckedOf(u *api.UncheckedRounds) UncheckedRounds {
	rounds := UncheckedRounds{FirstRound: u.FirstRound, LastRound: u.LastRound, Ended: u.Ended.AsTime()}
	if u.Began != nil {
		rounds.Began = u.Began.AsTime()
	}
	return rounds
}

// Node is one process of a cell. Only administrators see where it runs.
type Node struct {
	ID string `json:"id"`
	// Kind is monitor, gateway or executor.
	Kind string `json:"kind"`
	// Role is leader, follower, serving, active, standby, rebuilding or down.
	Role           string `json:"role"`
	Variant        string `json:"variant,omitempty"`
	Machine        string `json:"machine,omitempty"`
	PID            int    `json:"pid"`
	Dir            string `json:"dir"`
	Incarnation    uint64 `json:"incarnation"`
	MetricsAddress string `json:"metrics_address,omitempty"`
	// Unconfined lists the measures of confinement that could not be applied.
	Unconfined []string `json:"unconfined,omitempty"`
	// Outdated says that it awaits its turn to restart with a new program, new settings or new keys.
	Outdated bool `json:"outdated,omitempty"`
	// KeySeries is the rotation that its key is from, and OldestSeries the earliest that it accepts.
	KeySeries    uint64 `json:"key_series,omitempty"`
	OldestSeries uint64 `json:"oldest_series,omitempty"`
	// Release is the one that it runs, and NewestRules the newest that its program has.
	Release     string     `json:"release,omitempty"`
	NewestRules meta.Rules `json:"newest_rules,omitempty"`
	// LagMS is the age of the oldest round that an active has not voted on.
	LagMS uint32 `json:"lag_ms,omitempty"`
	// Owes says what an active owes, once it is half a second behind its peers.
	Owes string `json:"owes,omitempty"`
	// Challenges is the seat, from 1, that a standby executes for and may take.
	Challenges uint32 `json:"challenges,omitempty"`
	// Checkpoint is the last that an executor applied.
	Checkpoint uint64  `json:"checkpoint,omitempty"`
	Resync     *Resync `json:"resync,omitempty"`
	// Store is what an executor's store is doing: opening, lagging, stranded, rebuilding, flushing or current.
	// Only one that is stranded or rebuilding is copied anew, though a standby's Role is rebuilding until it is current.
	Store   string   `json:"store,omitempty"`
	Opening *Opening `json:"opening,omitempty"`
	// Flushing says that an executor's copy is whole, but would not yet survive a power cut.
	Flushing bool `json:"flushing,omitempty"`
	// SetAside is the folder of an earlier incarnation that may not be deleted yet.
	SetAside string `json:"set_aside,omitempty"`
}

// Opening is how far an executor has come in opening its store.
type Opening struct {
	Seconds uint32 `json:"seconds"`
	// It has applied Replayed of ToReplay checkpoints again. Both are 0 until the store's own files have been read.
	Replayed uint32 `json:"replayed"`
	ToReplay uint32 `json:"to_replay"`
}

// Resync is how far a rebuilding executor has come.
type Resync struct {
	Share       float64 `json:"share"`
	Bytes       uint64  `json:"bytes"`
	Records     uint64  `json:"records"`
	SecondsLeft uint32  `json:"seconds_left"`
}

// Ejection is the monitor's judgement of one executor.
type Ejection struct {
	Serial  uint64 `json:"serial"`
	Node    string `json:"node"`
	Variant string `json:"variant"`
	// Reason is wrong, dead, late, silent, early, operator, damaged or stranded.
	Reason    string    `json:"reason"`
	Detail    string    `json:"detail,omitempty"`
	At        time.Time `json:"at"`
	WasSeated bool      `json:"was_seated"`
	// Rebuilt says that the executor's key was retired, and its data set aside.
	Rebuilt bool `json:"rebuilt"`
	// RestoredMS is the time from its first omission, or else from the ejection, to three-way voting, and nil until then.
	// It is nil again if a seat then lags for longer than three had voted.
	RestoredMS *uint32    `json:"restored_ms,omitempty"`
	Evidence   []Evidence `json:"evidence,omitempty"`
}

// Evidence is what one executor stated, with the certificate of the key that signed it.
type Evidence struct {
	// Kind is vote, checkpoint, audit, range or reply.
	Kind        string `json:"kind"`
	Executor    string `json:"executor"`
	Incarnation uint64 `json:"incarnation"`
	// Number is the round or checkpoint.
	Number      uint64 `json:"number"`
	Subject     []byte `json:"subject,omitempty"`
	Digests     []byte `json:"digests"`
	Signature   []byte `json:"signature,omitempty"`
	Certificate []byte `json:"certificate,omitempty"`
}

// Counters run from the cell's beginning.
type Counters struct {
	Reads  uint64 `json:"reads"`
	Writes uint64 `json:"writes"`
	// The expiries are the timer decisions less the void ones.
	Decisions uint64 `json:"decisions"`
	Voided    uint64 `json:"voided"`
	Rotations uint64 `json:"rotations"`
	// Lateness counts the decisions by how long after their deadline they were
	// made. It ascends, and leaves out the empty buckets at its end.
	Lateness []Bucket `json:"lateness,omitempty"`
}

// Bucket counts the values above the bound of the bucket before, up to its own.
type Bucket struct {
	UpToMS uint64 `json:"up_to_ms"`
	Count  uint64 `json:"count"`
}

func cellStatusOf(name string, s *api.CellStatus) CellStatus {
	counters := s.GetCounters()
	cell := CellStatus{
		Name: name, Stale: s.Stale, NotAnswering: s.NotAnswering, Leader: s.Leader, Epoch: s.Epoch, Round: s.Round, Voting: int(s.Voting),
		Checkpoint: s.Checkpoint, LeaseTimeMS: s.LeaseTimeMs, Alarms: append([]string{}, s.Alarms...),
		Trusted: s.Trusted, Quarantined: s.Quarantined, LostBelow: s.LostBelow, LoadPercent: int(s.LoadPercent),
		Rules: meta.Rules(s.Rules), AttestedRules: meta.Rules(s.AttestedRules), RoomBytes: s.RoomBytes,
		Nodes: each(s.Nodes, nodeOf), Ejections: each(s.Ejections, ejectionOf), Unchecked: each(s.Unchecked, uncheckedOf),
		Counters: Counters{
			Reads: counters.GetReads(), Writes: counters.GetWrites(), Decisions: counters.GetDecisions(),
			Voided: counters.GetVoided(), Rotations: counters.GetRotations(),
			Lateness: each(counters.GetLateness(), func(b *api.Bucket) Bucket { return Bucket{b.UpToMs, b.Count} }),
		},
	}
	if s.WallTime != nil {
		cell.WallTime = s.WallTime.AsTime()
	}
	return cell
}

func nodeOf(n *api.Node) Node {
	node := Node{
		ID: n.Id, Kind: n.Kind, Role: n.Role, Variant: n.Variant, Machine: n.Machine, PID: int(n.Pid), Dir: n.Dir,
		Incarnation: n.Incarnation, MetricsAddress: n.MetricsAddress, Unconfined: n.Unconfined,
		Outdated: n.Outdated, LagMS: n.LagMs, Checkpoint: n.Checkpoint,
		Store: n.Store, Flushing: n.Flushing, SetAside: n.SetAside,
		Owes: n.Owes, Challenges: n.Challenges,
		KeySeries: n.KeySeries, OldestSeries: n.OldestSeries,
		Release: n.Release, NewestRules: meta.Rules(n.NewestRules),
	}
	if o := n.Opening; o != nil {
		node.Opening = &Opening{Seconds: o.Seconds, Replayed: o.Replayed, ToReplay: o.ToReplay}
	}
	if r := n.Resync; r != nil {
		node.Resync = &Resync{Share: r.Share, Bytes: r.Bytes, Records: r.Records, SecondsLeft: r.SecondsLeft}
	}
	return node
}

func ejectionOf(e *api.Ejection) Ejection {
	return Ejection{
		Serial: e.Serial, Node: e.Node, Variant: e.Variant, Reason: e.Reason, Detail: e.Detail, At: e.At.AsTime(),
		WasSeated: e.WasSeated, Rebuilt: e.Rebuilt, RestoredMS: e.RestoredMs, Evidence: each(e.Evidence, evidenceOf),
	}
}

func evidenceOf(e *api.Evidence) Evidence {
	return Evidence{
		Kind: e.Kind, Executor: e.Executor, Incarnation: e.Incarnation, Number: e.Number,
		Subject: e.Subject, Digests: e.Digests, Signature: e.Signature, Certificate: e.Certificate,
	}
}

// each converts a slice. The result is never nil, which JSON would show as null.
func each[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}
