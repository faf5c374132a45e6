package cell

import (
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/workload"
)

// script feeds a book faults and statuses at times in milliseconds.
type script struct {
	book
	status Status
}

func at(millis int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(millis) * time.Millisecond) }

func newScript() *script {
	s := &script{status: Status{
		Nodes:     []Node{{ID: "e1", Role: "active", Variant: "a"}, {ID: "e2", Role: "active", Variant: "b"}},
		Ejections: []client.Ejection{{Serial: 1, Node: "e9", Reason: "dead"}},
	}}
	s.voting(0, 3)
	return s
}

func (s *script) voting(millis, seats int) {
	s.status.Voting = seats
	s.observe(at(millis), s.status)
}

func (s *script) fault(millis int, f Fault) {
	in := s.begin(at(millis), f, s.status.Node(f.Node))
	s.tookEffect(in.ID, f.Node, at(millis))
	if f.For > 0 {
		in.Ended = at(millis).Add(f.For)
	}
}

func (s *script) eject(millis int, node, reason string) {
	s.status.Ejections = append(s.status.Ejections, client.Ejection{
		Serial: uint64(len(s.status.Ejections) + 1), Node: node, Variant: s.status.Node(node).Variant, Reason: reason,
		WasSeated: true, Rebuilt: reason == "wrong",
	})
	s.voting(millis, 2)
}

func TestAccount(t *testing.T) {
	everyCopy := InEveryCopy(Lie, "a")
	for _, c := range []struct {
		name           string
		play           func(*script)
		falseEjections int
		restore        time.Duration
		violation      string
	}{
		{"nothing happens", func(*script) {}, 0, 0, ""},
		{"a liar is replaced", func(s *script) { s.fault(100, On(Lie, "e1")); s.eject(200, "e1", "wrong"); s.voting(700, 3) }, 0, 600 * time.Millisecond, ""},
		{"a liar is never noticed", func(s *script) { s.fault(100, On(Lie, "e1")) }, 0, Never, "P5"},
		{"a seat stays empty", func(s *script) { s.fault(100, On(Kill, "e1")); s.eject(200, "e1", "dead") }, 0, Never, "P5"},
		{"the wrong node is ejected", func(s *script) {
			s.fault(100, On(Lie, "e1").Lasting(time.Second))
			s.eject(200, "e2", "wrong")
			s.voting(300, 3)
		}, 1, 200 * time.Millisecond, "false ejection: e2"},
		{"a short pause is no cause", func(s *script) {
			s.fault(100, On(Pause, "e1").Lasting(harmlessPause))
			s.eject(300, "e1", "late")
			s.voting(400, 3)
		}, 1, 300 * time.Millisecond, "false ejection"},
		{"a long pause is", func(s *script) {
			s.fault(100, On(Pause, "e1").Lasting(3*time.Second))
			s.eject(2200, "e1", "late")
			s.voting(2400, 3)
		}, 0, 2300 * time.Millisecond, ""},
		{"but not long after", func(s *script) {
			s.fault(100, On(Pause, "e1").Lasting(time.Second))
			s.eject(9000, "e1", "late")
			s.voting(9100, 3)
		}, 1, 100 * time.Millisecond, "false ejection"},
		{"nor to call it a liar", func(s *script) {
			s.fault(100, On(Pause, "e1").Lasting(time.Second))
			s.eject(500, "e1", "wrong")
			s.voting(600, 3)
		}, 0, 500 * time.Millisecond, "honest"},
		{"an altered record counts from its discovery", func(s *script) {
			s.fault(100, On(fault.CorruptState, "e1"))
			s.eject(9000, "e1", "wrong")
			s.voting(9100, 3)
		}, 0, 100 * time.Millisecond, ""},
		{"a backdoor explains only its variant", func(s *script) {
			s.fault(100, everyCopy.Lasting(time.Second))
			s.eject(200, "e1", "wrong")
			s.eject(200, "e2", "wrong")
			s.voting(300, 3)
		}, 1, 200 * time.Millisecond, "false ejection: e2"},
		{"one variant holds two seats", func(s *script) { s.status.Nodes[1].Variant = "a"; s.voting(100, 3) }, 0, 0, "held seats at once"},
		{"a quarantine disturbs nothing", func(s *script) { s.status.Quarantined = "d"; s.voting(100, 3) }, 0, 0, ""},
		{"unless its variant has a seat", func(s *script) { s.status.Quarantined = "a"; s.voting(100, 3) }, 0, 0, "in quarantine"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			c.play(s)
			a := s.account(at(20_000))
			violations := strings.Join(append(a.Violations, a.SlowRestores...), "\n")
			if a.FalseEjections != c.falseEjections || a.Restore != c.restore ||
				!strings.Contains(violations, c.violation) || c.violation == "" && violations != "" {
				t.Errorf("%d false, restored in %v, violations %q; want %d, %v, %q", a.FalseEjections, a.Restore, violations, c.falseEjections, c.restore, c.violation)
			}
		})
	}
}

func TestThreeVotesAreRestoredOnlyIfTheyLast(t *testing.T) {
	for name, c := range map[string]struct {
		afterwards func(*script)
		restore    time.Duration
	}{
		"the successor is level only once": {func(s *script) { s.voting(1400, 2); s.voting(1600, 3) }, 1500 * time.Millisecond},
		"it falls behind slowly":           {func(s *script) { s.voting(3500, 2); s.voting(10_000, 3) }, 9900 * time.Millisecond},
		"it never catches up":              {func(s *script) { s.voting(3500, 2) }, Never},
		"a short stall":                    {func(s *script) { s.voting(3500, 2); s.voting(4500, 3) }, 400 * time.Millisecond},
		"trouble long after":               {func(s *script) { s.voting(11_000, 2) }, 400 * time.Millisecond},
		"the successor dies too":           {func(s *script) { s.eject(900, "e2", "dead"); s.voting(1200, 3) }, 400 * time.Millisecond},
		"a further fault": {func(s *script) {
			s.fault(600, On(Pause, "e2").Lasting(time.Second))
			s.voting(1100, 2)
			s.voting(1700, 3)
		}, 400 * time.Millisecond},
	} {
		s := newScript()
		s.fault(100, On(Kill, "e1"))
		s.eject(200, "e1", "dead")
		s.voting(500, 3)
		c.afterwards(s)
		got := s.account(at(30_000)).Incidents[0].Restore
		if got != c.restore {
			t.Errorf("%s: restored in %v, want %v", name, got, c.restore)
		}
	}
}

func TestAFaultFindsAVariantThatHasNoSeat(t *testing.T) {
	s := Status{Nodes: []Node{
		{ID: "e1", Role: "active", Variant: "a"}, {ID: "e2", Role: "active", Variant: "b"}, {ID: "e3", Role: "active", Variant: "c"},
		{ID: "e4", Role: "standby", Variant: "d"}, {ID: "e5", Role: "standby", Variant: "a"},
	}}
	expect := func(variant, want string) {
		t.Helper()
		f, got := Of(Lie, workload.Active), ""
		f.Variant = variant
		for _, n := range f.candidates(s) {
			got += n.ID
		}
		if got != want {
			t.Errorf("a fault on an active of variant %q may befall %q; want %q", variant, got, want)
		}
	}
	expect("", "e1e2e3")
	expect("a", "e1")
	expect("d", "e4")
	s.Nodes[0].Role = "down" // its successor is worth waiting for
	expect("a", "")
}

func TestAJumpOfWallTimeIsAViolationUnlessTwoMonitorsClocksWereWrong(t *testing.T) {
	now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		wrongClocks []string
		jump        time.Duration
		violations  int
	}{
		"steady":                 {[]string{"m1"}, 0, 0},
		"ahead by one clock":     {[]string{"m1", "m1"}, time.Second, 1},
		"ahead by two clocks":    {[]string{"m1", "m2"}, time.Second, 0},
		"back, whatever is said": {[]string{"m1", "m2"}, -time.Second, 1},
	} {
		var b book
		for _, id := range c.wrongClocks {
			b.begin(now, On(fault.ClockStep, id), Node{ID: id, Kind: "monitor"})
		}
		b.observe(now, Status{Round: 1, WallTime: now})
		b.observe(now, Status{Round: 2, WallTime: now.Add(c.jump)})
		if len(b.violations) != c.violations {
			t.Errorf("%s: the violations are %q", name, b.violations)
		}
	}
}

func TestOnlyADeathOrALostStoreStaysACauseWhileThereIsNoLeader(t *testing.T) {
	for _, c := range []struct {
		kind                 fault.Kind
		reason               string
		leaderLostAt, backAt int
		falseEjections       int
	}{
		{Kill, "dead", 2000, 19_000, 0},
		{Kill, "dead", 7000, 19_000, 1},
		{Kill, "dead", 2000, 14_000, 1},
		{Kill, "dead", 5000, 16_000, 1},
		{Kill, "late", 2000, 19_000, 1},
		{WipeDisk, "late", 2000, 19_000, 0},
		{WipeDisk, "late", 2000, 14_000, 1},
		{Pause, "dead", 2000, 19_000, 1},
	} {
		s := newScript()
		s.fault(100, On(c.kind, "e1").Lasting(time.Second))
		s.status.Stale = true
		for millis := c.leaderLostAt; millis <= c.backAt; millis += 1000 {
			s.voting(millis, 0)
		}
		s.status.Stale = false
		s.eject(20_000, "e1", c.reason)
		if got := s.account(at(20_000)).FalseEjections; got != c.falseEjections {
			t.Errorf("%+v: %d ejections were false", c, got)
		}
	}
}

func TestMomentsWithoutALeaderExcuseNoMoreThanTheyLast(t *testing.T) {
	s := newScript()
	s.fault(100, On(Kill, "e1").Lasting(time.Second))
	for millis := 2000; millis < 20_000; millis += 1000 {
		s.status.Stale = millis%4000 == 0
		s.voting(millis, 3)
	}
	s.eject(20_000, "e1", "dead")
	if got := s.account(at(20_000)).FalseEjections; got != 1 {
		t.Errorf("%d ejections were false", got)
	}
}

// No status shows three votes between two faults that each stop every machine, so they make one outage.
func TestALongOutageNamesItsFaults(t *testing.T) {
	s := newScript()
	s.fault(100, On(Pause, "e1").Lasting(harmlessPause))
	s.fault(1000, Of(Kill, EveryMachine).Lasting(3*time.Second))
	s.voting(1100, 0)
	s.fault(4100, Of(Pause, EveryMachine).Lasting(3*time.Second))
	s.voting(7200, 3)
	s.fault(8000, On(Kill, "e2"))
	const want = "missing for 6.1s; at -0.1s, kill on every_machine for 3s; at +3.0s, pause on every_machine for 3s"
	if got := s.account(at(9000)).LongOutages; len(got) != 1 || !strings.HasSuffix(got[0], want) {
		t.Errorf("the long outages are %q", got)
	}
}

func TestALyingVariantMustLoseItsSeat(t *testing.T) {
	for name, c := range map[string]struct {
		successor string
		at        int
		restore   time.Duration
	}{
		"to another variant":     {"d", 2100, 2 * time.Second},
		"in time":                {"d", 5200, 5100 * time.Millisecond},
		"and not to its own kin": {"a", 2100, Never},
	} {
		s := &script{status: Status{Nodes: []Node{
			{ID: "e1", Role: "active", Variant: "a"}, {ID: "e2", Role: "active", Variant: "b"},
			{ID: "e3", Role: "active", Variant: "c"}, {ID: "e4", Role: "standby", Variant: "d"},
		}}}
		s.voting(0, 3)
		s.fault(100, InEveryCopy(fault.WithholdReplies, "a"))
		s.voting(1000, 3)
		s.status.Nodes[0].Variant = c.successor
		s.voting(c.at, 3)
		a := s.account(at(20_000))
		if a.Restore != c.restore || (len(a.SlowRestores) > 0) != (c.restore > RestoreLimit) {
			t.Errorf("%s: restored in %v, with the findings %q", name, a.Restore, a.SlowRestores)
		}
	}
}

func TestOnlyTheRebuildThatALieHasEarnedMayComeLater(t *testing.T) {
	for _, c := range []struct {
		name, later string
		wasRebuilt  bool
		want        int
	}{{"the same lie", "round 5", false, 0}, {"another lie", "round 9", false, 1}, {"a second rebuild", "round 5", true, 1}} {
		s := newScript()
		eject := func(millis int, detail string, rebuilt bool) {
			s.status.Ejections = append(s.status.Ejections, client.Ejection{Serial: uint64(millis), Node: "e1", Reason: "wrong", Detail: detail, Rebuilt: rebuilt})
			s.voting(millis, 3)
		}
		s.fault(100, On(Lie, "e1").Lasting(time.Second))
		eject(200, "round 5", c.wasRebuilt)
		eject(20_000, c.later, true)
		if got := s.account(at(21_000)).FalseEjections; got != c.want {
			t.Errorf("%s: %d false ejections", c.name, got)
		}
	}
}
