package test

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// tally counts how the writes of a flood ended.
type tally struct {
	sync.Mutex
	done, refused, unknown uint64
}

func TestOverloadIsRefusedAndEjectsNobody(t *testing.T) {
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "flooded", Mode: 0o755})
	var sum tally
	var floods sync.WaitGroup
	for gateway := range r.config.Cells[0].Gateways {
		connection, err := client.Dial(r.patiently(), r.config, client.Options{Gateway: gateway})
		r.must(err)
		defer connection.Close()
		floods.Go(func() { r.flood(connection, "flooded/"+strconv.Itoa(gateway)+"-", &sum) })
	}
	floods.Wait()
	r.serve()
	present := r.do(meta.Request{Op: meta.OpStat, Path: "flooded"}).Attr.Size
	t.Logf("%d writes were done, %d refused and %d unknown; %d are there", sum.done, sum.refused, sum.unknown, present)
	if sum.refused == 0 || present < sum.done || present > sum.done+sum.unknown {
		t.Error("want some refusals, and the files of none of them")
	}
	r.finish()
	r.expectEjectedOnly()
}

// flood sends creations in bursts far beyond any rated load, without waiting for answers.
// A fast machine can work off a few bursts in time, so it goes on until something has been refused.
func (r *rig) flood(connection *client.Client, prefix string, sum *tally) {
	const burst, mostBursts = 40_000, 40
	var outstanding sync.WaitGroup
	defer outstanding.Wait()
	for i := range mostBursts * burst {
		outstanding.Add(1)
		connection.Go(&meta.Request{Op: meta.OpCreate, Path: prefix + strconv.Itoa(i)}, func(_ *meta.Reply, err error) {
			defer outstanding.Done()
			r.count(sum, err)
		})
		if i%burst == burst-1 {
			time.Sleep(100 * time.Millisecond)
			if i+1 >= form(3, mostBursts)*burst && sum.hasRefusals() {
				return
			}
		}
	}
}

func (t *tally) hasRefusals() bool {
	t.Lock()
	defer t.Unlock()
	return t.refused > 0
}

func TestOperatorEjectsAndRebuilds(t *testing.T) {
	r := start(t, setup{})
	admin, err := r.client.Admin("")
	r.must(err)
	for _, rebuild := range []bool{false, true} {
		old, order := r.actives()[0], admin.Eject
		if rebuild {
			order = admin.Rebuild
		}
		r.must(order(r.patiently(), old.ID))
		now := r.await(old.ID+" to return", func(s cell.Status) bool { return s.Whole() && s.Node(old.ID).PID != old.PID }).Node(old.ID)
		if (now.Incarnation > old.Incarnation) != rebuild {
			t.Errorf("%s went from incarnation %d to %d", old.ID, old.Incarnation, now.Incarnation)
		}
	}
	r.expectNoErrors()
}
