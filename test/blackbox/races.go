package main

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgerline/api"
)

// races aim many short faults at reads outside the log, quick elections, hedging and the log's files.
var races = []scenario{
	{name: "race-deposed-leader", byName: true, play: func(n *nemesis) { n.depose() }},
	{name: "race-deposed-leader-and-liar", byName: true, play: func(n *nemesis) {
		defer n.backdoor(n.node(n.one("active")).Variant, draw(n, "lie_reads", "withhold_digests", "unsign_replies"), "answer_checked")()
		n.depose()
	}},
	{name: "race-deposed-leader-keeps-seats", byName: true, play: func(n *nemesis) {
		// Standbys take the seats on the other side, so both sides have a leader, a gateway and a majority of holders.
		side := slices.Concat(n.all("leader"), n.all("gateway")[:1], n.all("active"))
		defer n.cut(side, without(n.all("monitor", "gateway", "executor"), side...))()
		n.sleep(7000, 7000)
	}},
	{name: "race-paused-leader-and-gateway", byName: true, play: func(n *nemesis) {
		// Reads wait in the gateway's sockets while the next leader confirms writes. Both wake cut off from the news.
		for range 6 {
			side := []string{n.one("leader"), n.one("gateway")}
			heal := n.cut(side, without(n.all("monitor", "gateway"), side...))
			n.hiccup(100, 600, side...)
			n.sleep(200, 400)
			heal()
			n.sleep(500, 900)
		}
	}},
	{name: "race-frozen-side", byName: true, play: func(n *nemesis) { n.readFromTheOldSide(n.pause) }},
	{name: "race-frozen-side-and-liar", byName: true, play: func(n *nemesis) {
		defer n.backdoor(n.node(n.one("active")).Variant, "unsign_replies")()
		n.readFromTheOldSide(n.pause)
	}},
	{name: "race-leader-with-a-slow-clock", byName: true, play: func(n *nemesis) {
		// By its own clock, it has only just heard its followers.
		defer n.order(order{Kind: "clock_rate", Rate: 0.01}, n.one("leader"))()
		n.readFromTheOldSide(func(...string) func() { return func() {} })
	}},
	{name: "race-leader-alone", byName: true, play: func(n *nemesis) {
		// It cannot know that it still leads.
		defer n.pause(n.all("follower")...)()
		n.forbid(&n.reads, 2*time.Second, "one monitor ran")
	}},
	{name: "race-elections", byName: true, noneLate: true, play: func(n *nemesis) {
		for range 25 {
			n.hiccup(40, 300, n.one("leader"))
			n.sleep(50, 400)
		}
	}},
	{name: "race-elections-on-slow-disks", byName: true, serve: handOver, play: func(n *nemesis) {
		defer n.order(order{Kind: "slow_syncs", Span: 60 * time.Millisecond}, n.all("monitor")...)()
		n.sleep(1000, 1000)
		n.kill(n.one("leader"))
		n.sleep(5000, 5000)
	}},
	{name: "race-elections-hide-a-liar", byName: true, restore: afterSilence, play: func(n *nemesis) {
		// Each new leader judges afresh.
		defer n.order(order{Kind: "hang"}, n.one("active"))()
		for range 8 {
			resume := n.order(order{Kind: "hung_disk"}, n.one("leader"))
			n.sleep(100, 200)
			resume()
			n.sleep(1300, 1300)
		}
	}},
	{name: "race-last-follower-pauses", byName: true, serve: handOver, play: func(n *nemesis) {
		away := n.one("follower")
		defer n.down(away)()
		for range 10 {
			n.hiccup(60, 300, without(n.all("monitor"), away)[0])
			n.sleep(200, 500)
		}
	}},
	{name: "race-followers-disks-hang", byName: true, play: func(n *nemesis) {
		defer n.order(order{Kind: "hung_disk"}, n.all("follower")...)()
		n.sleep(400, 400)
		n.forbid(&n.writes, 7*time.Second, "one monitor could sync")
	}},
	{name: "race-seat-withholds", byName: true, serve: handOver, play: func(n *nemesis) {
		actives := n.all("active")
		defer n.backdoor(n.node(actives[0]).Variant, draw(n, "withhold_replies", "answer_checked", "answer_when_asked"))()
		for range 8 {
			n.hiccup(100, 300, actives[1])
			n.sleep(200, 500)
		}
	}},
	{name: "race-gateways", byName: true, noneLate: true, play: func(n *nemesis) {
		for range 24 {
			switch id := n.one("gateway"); n.IntN(6) {
			case 0:
				n.kill(id)
			case 1, 2:
				heal := n.order(order{Kind: draw(n, "mute", "deaf", "dawdle"), Span: 200 * time.Millisecond}, id)
				n.sleep(100, 700)
				heal()
			case 3:
				n.hiccup(60, 300, id, n.one("leader"))
			default:
				n.hiccup(60, 400, n.all("gateway")[:1+n.IntN(2)]...)
			}
			n.sleep(50, 300)
		}
	}},
	{name: "race-gateway-stays-away", byName: true, serve: handOver, play: func(n *nemesis) {
		id := n.one("gateway")
		resume := n.pause(id)
		n.sleep(6000, 6000)
		resume()
		defer n.cut([]string{id}, n.all("monitor", "executor"))()
		n.sleep(6000, 6000)
	}},
	{name: "race-flood-and-elections", byName: true, play: func(n *nemesis) {
		stop := new(atomic.Bool)
		defer stop.Store(true)
		n.load.addLedgers(1000, 0, stop)
		for range 4 {
			n.sleep(1500, 1500)
			n.hiccup(100, 300, n.one("leader", "gateway"))
		}
	}},
	{name: "race-flood-of-a-slow-cell", byName: true, play: func(n *nemesis) {
		// An administrator and a user offer far more than the cell can do. Both hold a lease, as does a bystander.
		flood := &load{client: n.load.users.owner, seed: n.Rand}
		for _, user := range []*client{n.load.users.owner, n.load.users.stranger} {
			w := user.newWorker(n.Rand)
			defer w.retire()
			_, rented := w.make("Create", user.root, "rented")
			flood.repeat((&tenant{worker: w, inode: rented}).step)
		}
		defer flood.finish()
		defer n.order(order{Kind: "slow_writes", Span: time.Millisecond}, n.all("executor")...)()
		flood.addLedgers(200, 0, &flood.stop)
		n.load.addLedgers(800, 0, &flood.stop)
		n.sleep(12000, 12000)
	}},
	{name: "race-power-cuts", byName: true, play: func(n *nemesis) {
		// Each cut comes soon after the first write to the logs that the last one left.
		for range 4 {
			n.restart(func() {})
			for from := now(); !n.writes.beatFor(from) && now()-from < recoveryLimit; {
				time.Sleep(pollEvery)
			}
			n.sleep(0, 600)
		}
	}},
}

// hiccup pauses nodes for a moment. That excuses no ejection.
func (n *nemesis) hiccup(low, high int, ids ...string) {
	pids, d := n.cell.pids(ids...), between(n.Rand, low, high)
	say("  pause %v for %v", ids, d)
	n.cell.signal(syscall.SIGSTOP, pids)
	time.Sleep(d)
	n.cell.signal(syscall.SIGCONT, pids)
}

// depose parts the leader and a gateway from the other monitors, time after time. The executors hear both sides.
func (n *nemesis) depose() {
	for range 6 {
		leader := n.one("leader")
		heal := n.cut([]string{leader, n.one("gateway")}, without(n.all("monitor"), leader))
		n.sleep(300, 1200)
		heal()
		n.sleep(400, 800)
	}
}

// readFromTheOldSide cuts off the leader, a gateway and every holder, and has the rest confirm a write without them.
// Reads of that write go to every gateway, and are waiting when the old side's pause ends.
func (n *nemesis) readFromTheOldSide(pause func(...string) (resume func())) {
	w := n.newWorker(n.Rand)
	defer w.retire()
	side := slices.Concat(n.all("leader"), n.all("gateway")[:1], n.all("active"))
	defer n.cut(side, without(n.all("monitor", "gateway", "executor"), side...))()
	n.sleep(20, 20) // for the cut to take hold
	resume := pause(side...)
	var name string
	if !n.expect(within(recoveryLimit, func() { name, _ = w.make("Create", n.root, "unseen") }), "recovery", "nobody takes over from %v", side) {
		resume()
		return
	}
	var reads sync.WaitGroup
	for _, g := range slices.Repeat(n.gateways, 12) {
		reads.Go(func() {
			r := n.attempt(g, promptly, "Stat", &api.PathRequest{At: n.root, Path: name}, new(api.Attr))
			n.expect(r.ok() || r.outcome != answered, "fresh", "Stat of the confirmed %s at %s: %v", name, g.address, r)
		})
	}
	n.sleep(100, 100)
	resume()
	reads.Wait()
}
