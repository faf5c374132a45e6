package control

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// spread starts executors written as "a1@x" or "a1@x2": on machine x2, in site x.
func spread(executors string) *cell {
	var ids, machines []string
	for executor := range strings.FieldsSeq(executors) {
		id, machine, _ := strings.Cut(executor, "@")
		ids, machines = append(ids, id), append(machines, machine)
	}
	c := newCell(ids)
	for i, p := range c.puppets {
		p.machine = machines[i]
	}
	return c
}

// expectSeats runs the cell with working wardens, and checks that nobody is wiped.
func (c *cell) expectSeats(t *testing.T, want string, rotations uint64) {
	t.Helper()
	for range 20 {
		c.run(node.Second / 2)
		for _, p := range c.puppets {
			if c.restart(p); p.incarnation != 1 {
				t.Fatalf("%s was wiped", p.id)
			}
		}
	}
	var seats []string
	for _, seat := range c.state.Seats[:wire.SeatCount] {
		seats = append(seats, seat.Executor)
	}
	if got := strings.Join(seats, " "); got != want || c.state.Counters.Rotations != rotations {
		t.Errorf("the seats are %s after %d rotations; want %s after %d", got, c.state.Counters.Rotations, want, rotations)
	}
}

func TestSeatsMoveApartThoughNoSingleChangeHelps(t *testing.T) {
	spread("a1@x b1@x c1@z a2@z c2@y").expectSeats(t, "a2 b1 c2", 2)
}

func TestSeatsThatCannotMoveApartStay(t *testing.T) {
	spread("a1@x b1@x c1@y a2@y b2@y c2@x").expectSeats(t, "a1 b1 c1", 0)
}

func TestSeatsMoveToThreeSites(t *testing.T) {
	spread("a1@x1 b1@x2 c1@y1 b2@y2 b3@z1").expectSeats(t, "a1 b3 c1", 1)
}

func TestASuccessorComesFromAMachineWithNoSeat(t *testing.T) {
	c := spread("a1@x b1@y c1@z a2@y a3@w")
	c.run(node.Second)
	c.puppets[0].down = true
	c.announce(c.puppets[0])
	c.expectSeats(t, "a3 b1 c1", 0)
}

func TestAnOutdatedActiveWaitsForItsStandbys(t *testing.T) {
	c := spread("a1@x b1@x c1@x a2@x")
	c.puppets[0].outdated, c.puppets[3].outdated = true, true
	c.expectSeats(t, "a1 b1 c1", 0)
	c.puppets[3].outdated = false
	c.expectSeats(t, "a2 b1 c1", 1)
}

func TestAnOutdatedOnlyCopyGivesWayToTheUnseatedVariant(t *testing.T) {
	c := spread("a1@x b1@x c1@x d1@x")
	c.run(node.Second)
	c.puppets[0].outdated = true
	c.expectSeats(t, "d1 b1 c1", 1)
}

func TestARotationThatCannotBeginHoldsUpNoRelief(t *testing.T) {
	c := spread("a1@x b1@x c1@x a2@x")
	c.layout.RotateEvery = time.Second
	c.expectSeats(t, "a1 b1 c1", 0)
	c.puppets[0].outdated = true
	c.expectSeats(t, "a2 b1 c1", 1)
}

func TestAHolderThatMakesWayForASaferMachineKeepsItsProcess(t *testing.T) {
	c := spread("a1@x b1@x c1@z a2@y")
	c.expectSeats(t, "a2 b1 c1", 1)
	if c.state.DirectiveOf("a1").GetTerminated() != 0 {
		t.Error("a1 was restarted")
	}
}
