package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// cellWithAnAbsentee has passed so many checkpoints, in about half as many segments, since its standby left.
func cellWithAnAbsentee(t *testing.T, checkpoints int) (*cell, *executor) {
	c := newCell(t, "a1", "b1")
	absentee := c.add("c1", habit{flushEvery: 1})
	c.awaitCurrent(absentee)
	absentee.away = true
	c.churn(checkpoints)
	return c, absentee
}

func (e *executor) logFiles(t *testing.T) []string {
	names, err := e.env.Disk().List("checkpoints")
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestAnAbsenteeCatchesUpFromPeersThatStartedWithoutReadingAllTheyKept(t *testing.T) {
	const missed = 600
	c, absentee := cellWithAnAbsentee(t, missed)
	for _, e := range c.executors[:2] {
		kept := e.status().KeptBytes
		c.cutPower(e)
		if s := e.status(); s.Phase != wire.Status_WHOLE || s.KeptBytes > kept/2 || s.KeptAfter > absentee.status().Applied {
			t.Fatalf("it had kept %d bytes, and starts with %v", kept, s)
		}
	}
	absentee.away = false
	returned := c.certified()
	c.awaitCurrent(absentee)
	if took := c.certified() - returned; took > missed/10 {
		t.Errorf("it took the time of %d checkpoints to make up for %d", took, missed)
	}

	c.forgotten = c.certified()
	c.run(150 * node.Second)
	for _, e := range c.executors {
		if files := len(e.logFiles(t)); files > 16 {
			t.Errorf("%s still has %d files of checkpoints", e.env.Self().ID, files)
		}
	}
}

func TestDamageAmongOldCheckpointsCostsOnlyThoseBeforeIt(t *testing.T) {
	c, absentee := cellWithAnAbsentee(t, 600)
	damaged := c.executors[0]
	names := damaged.logFiles(t)
	file, err := damaged.env.Disk().Open("checkpoints/" + names[len(names)/3])
	if err != nil || file.Truncate(100) != nil || file.Sync() != nil {
		t.Fatal("the file could not be cut short", err)
	}
	c.cutPower(damaged)
	c.churn(50)
	if after := damaged.status().KeptAfter; after < 150 || after > 250 {
		t.Errorf("with damage near checkpoint 200, it offers those after %d", after)
	}
	absentee.away = false
	c.awaitCurrent(absentee)
}

func TestAnExecutorWithLittleRoomLeavesTheKeepingToTheOthers(t *testing.T) {
	c, absentee := cellWithAnAbsentee(t, 400)
	tight := c.executors[0]
	kept := tight.status().KeptBytes
	tight.process = &wire.Process{KeepBytes: new(kept / 8)}
	if c.run(node.Second); tight.status().KeptBytes != kept {
		t.Fatal("it gave up checkpoints that too few copies hold for the log to be trimmed")
	}
	c.trimmed = c.certified()
	if c.run(node.Second); tight.status().KeptBytes > kept/4+1 || tight.status().KeptBytes < kept/5 {
		t.Errorf("with room for an eighth of %d bytes, it keeps %d", kept, tight.status().KeptBytes)
	}
	tight.process = &wire.Process{KeepBytes: new(uint64)}
	if c.run(node.Second); tight.status().KeptAfter != c.certified()-wire.MinKept {
		t.Errorf("with no room at checkpoint %d, it keeps those after %d", c.certified(), tight.status().KeptAfter)
	}
	absentee.away = false
	c.awaitCurrent(absentee)
}

func TestAStoreLagsByNoMoreThanItsDiskHasRoomFor(t *testing.T) {
	const never, checkpoints = 1 << 30, 200
	c := newCell(t, "a1", "b1")
	roomy, tight := c.add("c1", habit{flushEvery: never}), c.add("d1", habit{flushEvery: never})
	c.awaitCurrent(roomy)
	c.awaitCurrent(tight)
	c.churn(checkpoints)
	room := tight.status().KeptBytes / 8
	tight.process = &wire.Process{KeepBytes: &room}
	roomy.process = &wire.Process{KeepBytes: new(100 * room)}
	c.churn(checkpoints)
	c.awaitCurrent(roomy)
	c.awaitCurrent(tight)
	lagOf := func(e *executor) (bytes uint64) {
		oldest, _ := e.store.Marks()
		for _, certificate := range c.certificates[oldest+1:] {
			bytes += certificate.Size
		}
		return bytes
	}
	if lagOf(tight) > room || lagOf(roomy) <= 8*room {
		t.Errorf("with room for %d bytes a store lags by %d, and with plenty by %d", room, lagOf(tight), lagOf(roomy))
	}
}

// The store's own timer never runs out, as in one that is always restarted first.
func TestAStoreThatIsRestartedOftenStillSaves(t *testing.T) {
	const never, perLife, perMinute = 1 << 30, 40, 240
	c := newCell(t, "a1", "b1")
	e := c.add("c1", habit{flushEvery: never})
	for range 20 {
		c.churn(perLife)
		if oldest, _ := e.store.Marks(); c.certified()-oldest > perMinute+1 {
			t.Fatalf("at checkpoint %d its files are at %d", c.certified(), oldest)
		}
		c.cutPower(e)
	}
}
