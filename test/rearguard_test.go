package test

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

var tieOfHistories = regexp.MustCompile(`the dissent of (\w+) is unresolved.* the replay by (.*) backs`)

// damagedCell has had a file's mode rot in one seat and in every copy of another variant, and a write
// then carry that mode into the certified history.
type damagedCell struct {
	*cellOfUsers
	// outvoted is the sound seat, and backers are the standbys whose replays agree with it.
	outvoted cell.Node
	backers  []string
}

func (c *damagedCell) inject(f cell.Fault) (incident int) {
	c.Helper()
	incident, err := c.Inject(patientContext(c.T), f)
	setUp(c.T, err)
	return incident
}

func (c *damagedCell) await(what string, condition func(cell.Status) bool) cell.Status {
	c.Helper()
	s, err := c.Await(patientContext(c.T), condition)
	if err != nil {
		c.Fatalf("waiting for %s: %v; the alarms are %q", what, err, c.Status().Alarms)
	}
	return s
}

func (c *damagedCell) awaitEffects(incidents []int) {
	c.Helper()
	c.await("the faults to have their effect", func(cell.Status) bool {
		return !slices.ContainsFunc(incidents, func(i int) bool { return c.Account().Incidents[i].Effect.IsZero() })
	})
}

// forgetRecentWrites restarts the cell once every store has all writes so far, and returns its status when it is whole.
// A seat may keep what it wrote in memory for as long as it runs, and would not notice that its store had rotted.
func (c *damagedCell) forgetRecentWrites() cell.Status {
	c.Helper()
	// An export ends only when a checkpoint with every earlier write is certified.
	c.admin.run("export", filepath.Join(c.TempDir(), "backup"))
	certified := c.await("the cell to be whole", cell.Status.Whole).Checkpoint
	before := c.await("every store to have the writes", func(s cell.Status) bool {
		return !slices.ContainsFunc(executorsOf(s), func(n cell.Node) bool { return n.Checkpoint <= certified })
	})
	c.inject(cell.OnMachine(cell.Kill, c.Machines()[0]))
	whole := c.await("the cell to be whole again", func(s cell.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.PID == before.Node(n.ID).PID })
	})
	c.admin = dialAs(c.T, c.Config(), 0)
	return whole
}

func startDamagedCell(t *testing.T, up []string) *damagedCell {
	c := &damagedCell{cellOfUsers: startCellOfUsers(t, up...)}
	inode := c.admin.do(meta.Request{Op: meta.OpCreate, Path: "deed", Mode: 0o600}).Attr.Inode
	whole := c.forgetRecentWrites()
	seats := whole.With("active")
	rotten, liar, sound := seats[0], seats[1], seats[2]

	// In so small a state an audit would come before the write. It gives no verdict without the standbys' answers.
	var silences, rots []int
	for _, n := range whole.With("standby") {
		silences = append(silences, c.inject(cell.On(fault.WithholdDigests, n.ID)))
	}
	c.awaitEffects(silences)
	for _, n := range executorsOf(whole) {
		if n.ID == rotten.ID || n.Variant == liar.Variant {
			rot := cell.On(fault.CorruptState, n.ID)
			rot.Inode = inode
			rots = append(rots, c.inject(rot))
		}
	}
	c.awaitEffects(rots)
	c.admin.do(meta.Request{Op: meta.OpRename, Path: "deed", ToPath: "filed"})
	c.await(sound.ID+" to be outvoted", func(s cell.Status) bool { return s.Node(sound.ID).SetAside != "" })
	for _, incident := range slices.Concat(silences, rots) {
		setUp(t, c.Heal(incident))
	}

	tied := c.await("a tie", func(s cell.Status) bool { return slices.ContainsFunc(s.Alarms, tieOfHistories.MatchString) })
	named := tieOfHistories.FindStringSubmatch(strings.Join(tied.Alarms, "\n"))
	c.outvoted, c.backers = tied.Node(named[1]), strings.Split(named[2], " and ")
	if c.outvoted.ID != sound.ID || c.outvoted.SetAside == "" {
		t.Fatalf("the store of %s is not the one that is kept: %q", sound.ID, tied.Alarms)
	}
	return c
}

func TestAWriteOverARottenRecordStopsWritesAndARecoveryMendsIt(t *testing.T) {
	t.Parallel()
	c := startDamagedCell(t, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := c.admin.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "refused", Mode: 0o700})
	if err == nil {
		t.Error("a write was confirmed during the tie")
	}

	outage := c.inject(cell.OnMachine(cell.Kill, c.Machines()[0]).Lasting(untilHealed))
	var damaged []string
	for _, n := range executorsOf(c.Status()) {
		if !slices.Contains(c.backers, n.ID) {
			damaged = append(damaged, n.ID)
		}
	}
	c.admin.run("recover", "--dir", c.dir, "--restore", filepath.Base(c.outvoted.SetAside), "--without", strings.Join(damaged, ","), "--accept-loss")
	setUp(t, c.Heal(outage))

	admin := dialAs(t, c.Config(), 0)
	c.await("a write to be confirmed", func(cell.Status) bool {
		_, err := admin.try(meta.Request{Op: meta.OpMkdir, Path: "later", Mode: 0o700})
		return err == nil || errors.Is(err, meta.Exists)
	})
	c.await("the cell to be whole", cell.Status.Whole)
	if mode := admin.do(meta.Request{Op: meta.OpStat, Path: "filed"}).Attr.Mode; mode != 0o600 {
		t.Errorf("the mode has become %o", mode)
	}
	_, err = admin.try(meta.Request{Op: meta.OpStat, Path: "refused"})
	if !errors.Is(err, meta.NotFound) {
		t.Errorf("the write that was refused gives %v", err)
	}
}

func TestAnOperatorCanAcceptAHistoryThatIsTied(t *testing.T) {
	t.Parallel()
	c := startDamagedCell(t, threeVariants)
	c.admin.run("rebuild", "--distrust", c.outvoted.ID)
	c.admin.mkdir("later", 0o700)
	c.await("the kept store to go", func(s cell.Status) bool { return s.Whole() && s.Node(c.outvoted.ID).SetAside == "" })
}

func TestAPoolWithoutStandbysHealsAfterEachLie(t *testing.T) {
	t.Parallel()
	c := &damagedCell{cellOfUsers: startCellOfUsers(t, slices.Concat(threeVariants, []string{"--standbys", "0"})...)}
	liar := c.await("the cell to be whole", cell.Status.Whole).With("active")[0]
	for _, name := range []string{"first", "second"} {
		lie := c.inject(cell.On(fault.LieWrites, liar.ID))
		c.await("the "+name+" lie", func(cell.Status) bool {
			_, _ = c.admin.try(meta.Request{Op: meta.OpMkdir, Path: name + rand.Text(), Mode: 0o700})
			return !c.Account().Incidents[lie].Effect.IsZero()
		})
		setUp(t, c.Heal(lie))
		liar = c.await("the liar to be rebuilt", func(s cell.Status) bool {
			return s.Whole() && s.Node(liar.ID).Incarnation > liar.Incarnation
		}).Node(liar.ID)
	}
	c.await("the first store to be aside still", func(s cell.Status) bool { return strings.HasSuffix(s.Node(liar.ID).SetAside, ".aside-1") })
	c.admin.run("rebuild", "--distrust", liar.ID)
	c.await("the kept store to go", func(s cell.Status) bool { return s.Whole() && s.Node(liar.ID).SetAside == "" })
}
