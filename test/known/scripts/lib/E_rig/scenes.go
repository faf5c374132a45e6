//go:build known

package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const handing = "handing the lead to a fitter monitor"

func (r *Rig) stillLeads(l int) {
	if now := r.leader(); now != l {
		trouble("the lead moved from m%d to m%d before the fault", l, now)
	}
}

// outage probes, and reports a cell that confirmed no write for most of that time.
func (r *Rig) outage(seconds float64, though string) string {
	s := r.probe(seconds)
	say("in %.0f s clients got %+v", seconds, s)
	say("status: %s", r.brief())
	if s.WriteGap.Seconds() > seconds*0.6 {
		return fmt.Sprintf("no gateway confirmed a write for %v of %.0f s, though %s", s.WriteGap, seconds, though)
	}
	return ""
}

func init() {
	scenes["hung-leader-cut-link"] = func() string {
		r := deploy(3, 900, "").start()
		sleep(3)
		l := r.leader()
		b := r.others(l)[1]
		if !control {
			r.net.cut(m(l), m(b))
			say("cut the link between the leader m%d and m%d", l, b)
		}
		say("before the hang: %+v", r.probe(2))
		r.stillLeads(l)
		r.disks[l].hung.Store(true)
		say("the disk of h%d hangs", l)
		return r.outage(30, "two sound monitors reach each other, every gateway and every executor")
	}

	scenes["hung-leader-restarted-follower"] = func() string {
		r := deploy(3, 900, "").start()
		sleep(3)
		l := r.leader()
		a := r.others(l)[0]
		heal := r.net.cut(m(l), m(a))
		if !control {
			r.signal(m(a), syscall.SIGKILL)
			say("killed m%d, which its warden restarts", a)
		}
		sleep(1.5)
		r.stillLeads(l)
		r.disks[l].hung.Store(true)
		sleep(0.2)
		heal()
		say("the disk of h%d hangs, and every link works", l)
		defer func() { say("m%d began %d hand-overs", l, r.logged(m(l), handing)) }()
		return r.outage(30, "the network is whole, and two monitors are sound and admitted")
	}

	scenes["endless-handover"] = func() string {
		r := deploy(3, 900, "").start()
		sleep(3)
		l := r.leader()
		a, b := r.others(l)[0], r.others(l)[1]
		r.net.cut(m(a), m(b))
		if !control {
			r.off(a)
			r.boot(a)
		}
		say("m%d and m%d are cut apart; the warden of h%[1]d was restarted: %[3]v", a, b, !control)
		sleep(8)
		say("before the slow disk: %+v", r.probe(2))
		r.stillLeads(l)
		r.disks[l].flushMillis.Store(250)
		defer func() { say("m%d began %d hand-overs", l, r.logged(m(l), handing)) }()
		// On busy cores the comparison of the disks wavers, and a few writes pass between the hand-overs.
		s := r.probe(30)
		say("in 30 s clients got %+v", s)
		say("status: %s", r.brief())
		if n := s.Writes["OVERLOADED"]; n >= 25 || s.WriteGap > 18*time.Second {
			return fmt.Sprintf("an idle cell whose leader could commit refused %d writes as OVERLOADED, and confirmed none for %v", n, s.WriteGap)
		}
		return ""
	}

	scenes["revoked"] = func() string {
		r := deploy(3, 0, "").start()
		sh("%s/ledgerline cert issue mallory --dir %s/dep --out %[2]s/mallory --uid 1000 --gid 1000", bin, dir)
		_, err := r.admin.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "/open", Mode: 0o777})
		must(err)
		config, err := client.LoadConfig(dir + "/mallory/client.toml")
		must(err)
		g := r.others(r.leader())[1]
		her := newRaw(config, g-1)
		if code := her.do(meta.Request{Op: meta.OpMkdir, Path: "/open/before", Mode: 0o755}).Code; code != meta.OK {
			trouble("her first write got %v", code)
		}
		heal := func() {}
		if !control {
			heal = r.net.cut(h(g), "*")
			say("h%d is cut off from the other machines", g)
			sleep(4)
		}
		say("%s", sh("%s/ledgerline --config %s/dep/client.toml cert revoke %s", bin, dir, config.Certificate))
		sleep(5)
		var done sync.WaitGroup
		for n := range 400 {
			done.Go(func() { her.do(meta.Request{Op: meta.OpMkdir, Path: fmt.Sprintf("/open/after-%d", n), Mode: 0o755}) })
			if sleep(0.01); n == 150 {
				heal()
				say("the partition heals")
			}
		}
		done.Wait()
		sleep(2)
		open, err := r.admin.Stat(ctx, "/open")
		must(err)
		if open.Size > 1 {
			return fmt.Sprintf("%d directories were made by requests that a user sent over 5 s after her revocation was confirmed", open.Size-1)
		}
		return ""
	}

	scenes["bad-sector"] = func() string {
		r := deploy(3, 900, "").start()
		r.probe(3)
		a := r.others(r.leader())[0]
		out := sh("filefrag -v $(ls %s/data/cell-0/m%d/raft/*.log | head -1)", r.data(a), a)
		block, _ := strconv.ParseInt(regexp.MustCompile(`0:\s+0\.\.\s*\d+:\s+(\d+)`).FindStringSubmatch(out)[1], 10, 64)
		r.powerCut(a)
		if !control {
			r.disks[a].mu.Lock()
			r.disks[a].bad[block] = true
			r.disks[a].mu.Unlock()
			say("one sector of m%d's log cannot be read any more", a)
		}
		r.boot(a)
		sleep(3)
		if r.awaitWhole(130) {
			return ""
		}
		say("status: %s", r.brief())
		say("%s", sh("tail -1 %s/logs%d/cell-0/m%[2]d.log", dir, a))
		return fmt.Sprintf("m%d is still down 130 s after a reboot with one unreadable sector, and has failed %d starts", a, r.logged(m(a), "input/output error"))
	}

	scenes["outage-ends-leases"] = func() string {
		r := deploy(3, 900, "").start()
		raws := r.raws()
		for _, kind := range []string{"gateways paused", "gateways cut", "seats paused", "executors cut", "followers paused", "all disks hang", "all cut", "leader cut from gateways, followers' disks slow"} {
			r.awaitWhole(30)
			sleep(1)
			over := false
			ttls := []uint32{300, 600, 1000, 1200, 1500, 2000, 3000}
			ids := make([]uint64, len(ttls))
			for i, ttl := range ttls {
				ids[i] = raws[0].do(meta.Request{Op: meta.OpOpenSession, TTL: ttl}).Session
				go func() {
					for ; !over; sleep(0.05) {
						for _, c := range raws {
							go c.do(meta.Request{Op: meta.OpKeepAlive, Session: ids[i]})
						}
					}
				}()
			}
			sleep(1)
			s := r.status()
			var ends []func()
			var pids []int
			for _, n := range s.Nodes {
				if kind == "gateways paused" && n.Kind == "gateway" || kind == "seats paused" && n.Kind == "executor" || kind == "followers paused" && n.Role == "follower" {
					pids = append(pids, n.PID)
				}
			}
			for _, pid := range pids {
				syscall.Kill(pid, syscall.SIGSTOP)
				ends = append(ends, func() { syscall.Kill(pid, syscall.SIGCONT) })
			}
			switch kind {
			case "gateways cut":
				for _, i := range r.others() {
					ends = append(ends, r.net.cut("g*", h(i)))
				}
			case "executors cut":
				ends = append(ends, r.net.cut("e*", "*"))
			case "all cut":
				ends = append(ends, r.net.cut("*", "*"))
			case "all disks hang":
				for _, d := range r.disks[1:] {
					d.hung.Store(true)
					ends = append(ends, d.mend)
				}
			}
			sleep(5)
			for _, end := range ends {
				end()
			}
			r.awaitWhole(30)
			sleep(2)
			text := ""
			for i, id := range ids {
				text += fmt.Sprintf(" %d:%v", ttls[i], raws[0].do(meta.Request{Op: meta.OpKeepAlive, Session: id}).Code)
			}
			over = true
			say("%s:%s", kind, text)
		}
		return ""
	}
}

func init() {
	scenes["rotation"] = func() string {
		r := deploy(3, 0, `rotate_every = "20s"`).start()
		for range 14 {
			if l := r.leader(); !control && l != 0 {
				r.signal(m(l), syscall.SIGSTOP)
				sleep(0.7)
				r.signal(m(l), syscall.SIGCONT)
			}
			sleep(8)
		}
		s := r.status()
		say("%d rotations; %s", s.Counters.Rotations, r.brief())
		if s.Counters.Rotations <= 1 {
			return fmt.Sprintf("%d rotations in six periods of rotate_every, with two or three elections in each period", s.Counters.Rotations)
		}
		return ""
	}
}

func init() {
	scenes["full-disk-log"] = func() string {
		r := deploy(3, 900, "")
		r.logsOnDisk = !control
		r.start()
		sleep(3)
		full := []int{1, 2}
		for _, i := range full {
			go func() {
				for rig != nil {
					r.fill(i)
					sleep(0.05)
				}
			}()
		}
		say("another program keeps the disks of h1 and h2 full; the text logs are on them: %v", r.logsOnDisk)
		sleep(5)
		before := r.probe(3)
		say("on full disks: %+v", before)
		for range 6 {
			r.net.reset("h3", "*")
			sleep(1.5)
		}
		say("the connections of h3 were reset six times, which each node logs")
		if !control {
			try("cp %s/disk1/logs/warden.log %[1]s/logs1/", dir)
		}
		out, _ := try("grep -h 'msg=ended' %s/logs?/warden.* | grep -v node=e | head -4", dir)
		say("h1 runs %d processes, and h2 %d. %s", len(r.pids(1)), len(r.pids(2)), out)
		return r.outage(20, "the monitors have room set aside, nobody killed them, and h3 has three variants")
	}
}

func init() {
	scenes["limping-leader"] = func() string {
		r := deploy(3, 0, "").start()
		sleep(1)
		l := r.leader()
		slow := l
		if control {
			slow = r.others(l)[0]
		}
		var rules []*Rule
		for _, i := range r.others(slow) {
			rules = append(rules, &Rule{From: h(slow), To: h(i)})
		}
		r.net.add(rules...)
		for delay := 0; delay <= setting("DELAY", 1500); delay += 5 {
			r.net.mu.Lock()
			for _, rule := range rules {
				rule.Delay = time.Duration(delay) * ms
			}
			r.net.mu.Unlock()
			sleep(0.02)
		}
		say("what h%d sends to the other machines is now %d ms late, and the leader was m%d", slow, setting("DELAY", 1500), l)
		sleep(3)
		return r.outage(30, "two of three machines are sound, and reach each other promptly")
	}
}

func init() {
	scenes["restart-ends-sessions"] = func() string {
		r := deploy(3, 0, "").start()
		ttls := []int{1, 2, 3, 15}
		sessions := map[int][]*client.Session{}
		for k := range 24 {
			for _, ttl := range ttls {
				c, err := client.Dial(ctx, r.config, client.Options{Gateway: k})
				must(err)
				s, err := c.OpenSession(ctx, time.Duration(ttl)*time.Second)
				must(err)
				sessions[ttl] = append(sessions[ttl], s)
			}
		}
		sleep(3)
		// A cell that is slow to elect gives its clients the time, so one restart may end none.
		for range 4 {
			// In the control the cell is down for as long, but its clients stay connected.
			heal := r.net.cut("*", "*")
			for _, i := range r.others() {
				if !control {
					r.off(i)
				}
			}
			sleep(15)
			heal()
			for _, i := range r.others() {
				if !control {
					r.boot(i)
				}
			}
			if !r.awaitWhole(40) {
				trouble("the cell did not come back")
			}
			say("back after 15 s: %s", r.brief())
			sleep(8)
			raw, all := r.raws()[0], 0
			for _, ttl := range ttls {
				ended := 0
				for _, s := range sessions[ttl] {
					if raw.do(meta.Request{Op: meta.OpKeepAlive, Session: s.ID()}).Code == meta.SessionEnded {
						ended++
					}
				}
				say("of 24 sessions of %d s, %d have ended", ttl, ended)
				all += ended
			}
			if all > 0 {
				return fmt.Sprintf("a restart of the cell ended %d sessions of Go clients that kept them alive throughout", all)
			}
		}
		return ""
	}

	scenes["paused-gateways-end-sessions"] = func() string {
		r := deploy(3, 0, "gateways = 1").start()
		sleep(3)
		c := r.raws()[0]
		var ids []uint64
		for range 10 {
			id := c.do(meta.Request{Op: meta.OpOpenSession, TTL: 900}).Session
			ids = append(ids, id)
			go func() {
				for ; ; sleep(0.1) {
					go c.do(meta.Request{Op: meta.OpKeepAlive, Session: id})
				}
			}()
		}
		sleep(1)
		paused := []string{"g1"}
		if control {
			paused = []string{"m1", "m2", "m3"}
		}
		for _, how := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, id := range paused {
				r.signal(id, how)
			}
			sleep(3)
		}
		ended := 0
		for _, id := range ids {
			if c.do(meta.Request{Op: meta.OpKeepAlive, Session: id}).Code == meta.SessionEnded {
				ended++
			}
		}
		if ended > 0 {
			return fmt.Sprintf("%d of 10 sessions of 0.9 s, with a keepalive every 0.1 s, ran out while %v were paused", ended, paused)
		}
		return ""
	}

	scenes["admit-then-kill"] = func() string {
		r := deploy(3, 0, "").start()
		l := r.load(40 * ms)
		sleep(3)
		for _, i := range r.others() {
			r.off(i)
		}
		r.boot(1)
		r.boot(2)
		sleep(4)
		out, _ := try("%s/ledgerline --config %s/dep/client.toml admit", bin, dir)
		say("%s", out)
		for n := range 25 {
			sleep(2)
			say("%v %.250s", l.takeGap(), r.brief())
			if n == 6 {
				for _, node := range r.status().Nodes {
					if node.Role == "active" {
						r.signal(node.ID, syscall.SIGSTOP)
						say("paused %s", node.ID)
						break
					}
				}
			}
		}
		r.boot(3)
		say("%v %s", r.awaitWhole(40), r.brief())
		return l.finish()
	}
}

func init() {
	scenes["retry-units"] = func() string {
		r := deploy(3, 0, "").start()
		sh("%s/ledgerline cert issue alice --dir %s/dep --out %[2]s/alice --uid 1000 --gid 1000", bin, dir)
		_, err := r.admin.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "/open", Mode: 0o777})
		must(err)
		config, err := client.LoadConfig(dir + "/alice/client.toml")
		must(err)
		open := func() *client.Session {
			c, err := client.Dial(ctx, config, client.Options{})
			must(err)
			s, err := c.OpenSession(ctx, 30*time.Second)
			must(err)
			return s
		}
		holder := open()
		_, err = holder.Create(ctx, "/open/lock", 0o666, client.Content{})
		must(err)
		lease, err := holder.Acquire(ctx, "/open/lock", meta.Exclusive, 10*time.Second)
		must(err)
		target := strings.Repeat("t", 4000)
		if control {
			target = "t"
		}
		others := []*client.Session{open(), open()}
		for pass, value := range []string{"t", target} {
			for k, s := range others {
				var done sync.WaitGroup
				for n := range 1024 {
					done.Add(1)
					s.Go(&meta.Request{Op: meta.OpSymlink, Path: fmt.Sprintf("/open/%d-%d-%d", pass, k, n), Value: value}, func(*meta.Reply, error) { done.Done() })
				}
				done.Wait()
			}
		}
		say("two other programs of hers have sent 4,096 symlinks, and the cell is now idle")
		rival, err := r.admin.OpenSession(ctx, time.Minute)
		must(err)
		for range 40 {
			sleep(0.5)
			if _, err := rival.Acquire(ctx, "/open/lock", meta.Exclusive, time.Minute); err == nil {
				return fmt.Sprintf("an idle cell refused a live holder's renewals while lease time ran, and gave her lease to a rival (hers: %v)", lease.Err())
			}
		}
		return ""
	}
}
