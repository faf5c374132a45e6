package fault

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// rig is the world on one side of a Node and the actor on the other. It writes
// down what reaches either.
type rig struct {
	node.Env
	now  time.Duration
	seen []string

	t      *testing.T
	in     Injector
	node   *Node
	events node.Actor
}

var peer = &node.Peer{ID: "m1", Kind: node.Monitor}

func numbered(n uint64) *wire.Message {
	return &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: &wire.ClockProbe{Serial: n}}}
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.node = r.in.Node(r)
	r.events = r.node.Wrap(r)
	r.events.Link(peer, true)
	r.expect("up")
	return r
}

func (r *rig) Now() time.Duration { return r.now }
func (r *rig) Wall() time.Time    { return time.Unix(0, 0).Add(r.now) }
func (r *rig) Tick()              {}
func (r *rig) Flush()             {}

func (r *rig) Send(_ string, m *wire.Message) {
	if node.Admit(peer, node.Monitor, m) != nil {
		r.seen = append(r.seen, "break")
	} else {
		r.seen = append(r.seen, fmt.Sprint("sent", m.GetClockProbe().Serial))
	}
}

func (r *rig) Receive(_ *node.Peer, m *wire.Message) {
	r.seen = append(r.seen, fmt.Sprint("got", m.GetClockProbe().Serial))
}

func (r *rig) Link(_ *node.Peer, up bool) {
	r.seen = append(r.seen, map[bool]string{true: "up", false: "down"}[up])
}

// exchange offers a message in each direction, and lets time pass.
func (r *rig) exchange(n uint64, wait time.Duration) {
	r.node.Send(peer.ID, numbered(n))
	r.events.Receive(peer, numbered(n))
	r.now += wait
	r.events.Tick()
}

func (r *rig) reconnect() {
	r.events.Link(peer, false)
	r.events.Link(peer, true)
}

func (r *rig) expect(want string) {
	r.t.Helper()
	if seen := strings.Join(r.seen, " "); seen != want {
		r.t.Fatalf("saw %q; want %q", seen, want)
	}
	r.seen = nil
}

var partition = []Setting{{Kind: Mute}, {Kind: Deaf}}

func TestShortCutLosesNothing(t *testing.T) {
	r := newRig(t)
	r.in.Set(partition...)
	r.exchange(1, patience)
	r.expect("")
	r.in.Set()
	r.exchange(2, 0)
	r.expect("sent1 sent2 got1 got2")
}

func TestLongCutTakesTheLinkDown(t *testing.T) {
	r := newRig(t)
	r.in.Set(partition...)
	r.exchange(1, 2*patience)
	r.expect("down")
	r.reconnect()
	r.exchange(2, 2*patience)
	r.expect("")
	r.in.Set()
	r.exchange(3, 0)
	r.exchange(4, 0)
	r.expect("break")
	r.reconnect()
	r.exchange(5, 0)
	r.expect("up sent5 got5")
}

func TestOneWayCutLetsNothingFollowALoss(t *testing.T) {
	r := newRig(t)
	r.in.Set(Setting{Kind: Mute, Peers: []string{peer.ID}}, Setting{Kind: Deaf, Peers: []string{"m2"}})
	r.exchange(1, 2*patience)
	r.exchange(2, 0)
	r.expect("got1 got2")
	r.in.Set()
	r.exchange(3, 0)
	r.expect("got3 break")
	r.reconnect()
	r.exchange(4, 0)
	r.expect("down up sent4 got4")
}

func TestHungActorHearsOnlyOfTheLatestLink(t *testing.T) {
	r := newRig(t)
	r.in.Set(Setting{Kind: Hang})
	r.events.Receive(peer, numbered(1))
	r.reconnect()
	r.events.Receive(peer, numbered(2))
	r.events.Tick()
	r.expect("")
	r.in.Set()
	r.events.Tick()
	r.expect("down up got2")
}

func TestDawdlingKeepsOrderAndIsReportedOnce(t *testing.T) {
	r := newRig(t)
	r.in.Struck = func(s Setting) { r.seen = append(r.seen, string(s.Kind)) }
	r.in.Set(Setting{Kind: Dawdle, Span: 3 * patience})
	r.exchange(1, 2*patience)
	r.expect("dawdle got1")
	r.exchange(2, 2*patience)
	r.expect("got2 sent1")
}

func TestMonotonicClockNeverRunsBack(t *testing.T) {
	r := newRig(t)
	for _, step := range []struct {
		settings  []Setting
		now, wall time.Duration // a second later
	}{
		{[]Setting{{Kind: ClockRate, Rate: 3}}, 3 * time.Second, 3 * time.Second},
		{nil, 4 * time.Second, 2 * time.Second},
		{[]Setting{{Kind: ClockStep, Span: time.Minute}}, 65 * time.Second, 63 * time.Second},
		{[]Setting{{Kind: ClockStep, Span: -time.Minute}}, 66 * time.Second, -56 * time.Second},
	} {
		r.in.Set(step.settings...)
		r.events.Tick()
		r.now += time.Second
		if now, wall := r.node.Now(), r.node.Wall().Sub(time.Unix(0, 0)); now != step.now || wall != step.wall {
			t.Errorf("with %v the clocks read %v and %v; want %v and %v", step.settings, now, wall, step.now, step.wall)
		}
	}
}
