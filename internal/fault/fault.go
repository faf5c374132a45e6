// Package fault makes a healthy node misbehave, by decorating its Env, its
// Actor, its disk and its variant. Only programs built with the tag "faults"
// link it: a release holds no such switch.
//
// The decorators start no goroutine and read no real clock or randomness, so
// the simulator can replay them from a seed. Package control drives them in
// real processes.
package fault

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Kind is a way to misbehave.
type Kind string

// Faults of a variant. Its lies are well formed, and the same in every copy.
const (
	LieWrites  Kind = "lie_writes"  // in the replies to writes
	LieReads   Kind = "lie_reads"   // in the replies to reads
	LieChanges Kind = "lie_changes" // in the records that a round changed
	// CorruptState alters stored inodes once, through the engine, so that its
	// checksums pass: Inode, or else some that Seed picks.
	CorruptState Kind = "corrupt_state"
	SilentTimers Kind = "silent_timers"
	// EarlyTimers fires every timer as soon as it is set. With a Span it also fires an
	// invented one that often, so that it stays early while the cell refuses to set any.
	EarlyTimers Kind = "early_timers"
	// CrashOnRequest fails the variant on any request for Path.
	CrashOnRequest Kind = "crash_on_request"
	// SlowRound has one round take Span, in every executor that executes it: the
	// first whose wall time is From or later.
	SlowRound Kind = "slow_round"
	// StallResync has a store load no further range once it has loaded so many Records.
	StallResync Kind = "stall_resync"
	// StallOpen keeps a store from opening, as a large one does for a while.
	StallOpen Kind = "stall_open"
	// SlowWrites makes each write take Span longer to execute, without using a processor.
	SlowWrites Kind = "slow_writes"

	// These switch synchronization off: the machine acts on its own mechanism.
	OwnLeaseTimers   Kind = "own_lease_timers"
	OwnSessionTimers Kind = "own_session_timers"
	OwnPurges        Kind = "own_purges"
	OwnEntropy       Kind = "own_entropy"
)

// An executor destroys its own data and exits, and destroys it again whenever it starts.
const (
	DeleteJournal Kind = "delete_journal"
	DeleteStore   Kind = "delete_store"
)

// An executor takes its rounds late. All that it says is true and prompt, its status too.
const (
	// Trickle takes one round each Span.
	Trickle Kind = "trickle"
	// Lurch takes none for a Span, and then all at once.
	Lurch Kind = "lurch"
	// Lag takes each round a Span late.
	Lag Kind = "lag"
)

// Faults in what an executor sends.
const (
	// These lie in its status and its head: that it holds nothing, or that it safely holds more than exists.
	ClaimLess Kind = "claim_less"
	ClaimMore Kind = "claim_more"
	// These answer no audit, and excuse that: the store is being rebuilt, or has not reached the checkpoint.
	ClaimRebuilding Kind = "claim_rebuilding"
	ClaimLagging    Kind = "claim_lagging"

	WithholdReports Kind = "withhold_reports"
	FloodReports    Kind = "flood_reports"
	WithholdDigests Kind = "withhold_digests" // of checkpoints and audits
	// WithholdReplies keeps back the replies for the gateways among Peers: all of
	// them, or so large a Share of the messages.
	WithholdReplies Kind = "withhold_replies"
	// AnswerChecked sends only the replies to bundles that are marked to go through the
	// monitor's leader. AnswerWhenAsked also sends those that the leader asks for again,
	// and with a Span it sends one message straight to each gateway that often.
	AnswerChecked   Kind = "answer_checked"
	AnswerWhenAsked Kind = "answer_when_asked"
	// UnsignReplies leaves out the statement by which a wrong reply could be proved.
	UnsignReplies Kind = "unsign_replies"
	// HideTimers reports no timer, but claims to have reported them all.
	HideTimers Kind = "hide_timers"
	// BreakLinks breaks its links to Peers each Span.
	BreakLinks Kind = "break_links"
	// These alter what it serves to other executors. It signs what it altered
	// if Forged is set, and otherwise sends the signature for the truth.
	CorruptCheckpoints Kind = "corrupt_checkpoints"
	CorruptRanges      Kind = "corrupt_ranges"
)

// Faults of nodes that are trusted not to lie. They may stop the cell, but must destroy nothing.
const (
	// ForgeDisputes has a gateway claim that every executor's reply was outvoted.
	ForgeDisputes Kind = "forge_disputes"
	// ForgeDirectives has a follower tell the wardens that every executor is decommissioned.
	ForgeDirectives Kind = "forge_sentences"
)

// Faults of any node.
const (
	// Hang stops the actor while its process and its connections live on.
	Hang Kind = "hang"
	// Dawdle delays what the node sends to Peers by Span.
	Dawdle Kind = "dawdle"
	// Mute cuts what the node sends to Peers, and Deaf what it receives from
	// them. Both together are a partition.
	Mute Kind = "mute"
	Deaf Kind = "deaf"
	// ClockStep moves the time of day by Span. A step forward moves the
	// monotonic clock too, for good.
	ClockStep Kind = "clock_step"
	// ClockRate runs both clocks at Rate times their speed.
	ClockRate Kind = "clock_rate"
	FullDisk  Kind = "full_disk"
	// FailSyncs fails each sync. What it was to save can be read until the power is cut, and is then gone.
	FailSyncs Kind = "fail_syncs"
	// SlowSyncs makes each sync take Span longer.
	SlowSyncs Kind = "slow_syncs"
	// HungDisk lets no write or sync return while it lasts.
	HungDisk Kind = "hung_disk"
)

// Post is what an executor does in its cell.
type Post string

// The posts to which a fault can be confined.
const (
	Holder     Post = "holder"
	Challenger Post = "challenger"
)

// Setting is one fault. Each kind says which of the other fields it reads.
type Setting struct {
	// ID tells settings apart. Each is reported once, when it first has effect.
	ID   int
	Kind Kind
	// While, if set, has an executor behave well except in that post. So a liar
	// can prove itself as a challenger, and turn bad once it is seated.
	While Post `json:",omitempty"`

	Span    time.Duration `json:",omitempty"`
	Rate    float64       `json:",omitempty"`
	Share   float64       `json:",omitempty"`
	From    time.Time     `json:",omitzero"`
	Peers   []string      `json:",omitempty"` // none: all
	Path    string        `json:",omitempty"`
	Inode   uint64        `json:",omitempty"`
	Records uint64        `json:",omitempty"`
	Forged  bool          `json:",omitempty"`
	Seed    uint64        `json:",omitempty"`
}

// Injector holds the faults of one instance of one node, which may overlap. With
// none set, its decorators only pass calls on.
type Injector struct {
	// Struck, unless nil, is told when a setting first has effect. It may be
	// called from the actor or from any of its jobs.
	Struck func(Setting)
	// Sleep, unless nil, is how a job spends the time of a slow sync or a stall.
	Sleep func(time.Duration)

	// mu guards given and post. settings is always those of given that apply in post.
	mu       sync.Mutex
	given    []Setting
	post     Post
	settings atomic.Pointer[[]Setting]

	struck sync.Map // by Setting.ID
}

// Set replaces the faults. It may be called at any time.
func (in *Injector) Set(settings ...Setting) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.given = slices.Clone(settings)
	in.choose()
}

func (in *Injector) setPost(post Post) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if post != in.post {
		in.post = post
		in.choose()
	}
}

func (in *Injector) choose() {
	settings := slices.DeleteFunc(slices.Clone(in.given), func(s Setting) bool { return s.While != "" && s.While != in.post })
	in.settings.Store(&settings)
}

func (in *Injector) all() []Setting {
	if settings := in.settings.Load(); settings != nil {
		return *settings
	}
	return nil
}

// find returns the first setting of a kind, or nil.
func (in *Injector) find(kind Kind) *Setting {
	settings := in.all()
	for i := range settings {
		if settings[i].Kind == kind {
			return &settings[i]
		}
	}
	return nil
}

// toward is find among the settings that cover a peer.
func (in *Injector) toward(kind Kind, peer string) *Setting {
	settings := in.all()
	for i := range settings {
		if s := &settings[i]; s.Kind == kind && (len(s.Peers) == 0 || slices.Contains(s.Peers, peer)) {
			return s
		}
	}
	return nil
}

// strike notes that s is having its effect, and reports whether there is an s.
func (in *Injector) strike(s *Setting) bool {
	if s != nil && !in.hasStruck(s) {
		if _, raced := in.struck.LoadOrStore(s.ID, true); !raced && in.Struck != nil {
			in.Struck(*s)
		}
	}
	return s != nil
}

func (in *Injector) hasStruck(s *Setting) bool {
	_, struck := in.struck.Load(s.ID)
	return struck
}

// strikes reports whether a kind is set, for a caller that then acts on it.
func (in *Injector) strikes(kind Kind) bool { return in.strike(in.find(kind)) }
