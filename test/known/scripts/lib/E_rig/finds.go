//go:build known

package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

func (r *Rig) mustDo(q meta.Request) *meta.Reply {
	a, err := r.admin.Do(ctx, &q)
	must(err)
	return a
}

func (r *Rig) mustCLI(words string) string {
	out, err := r.cli(words)
	if err != nil {
		trouble("%s: %s", words, out)
	}
	return out
}

func init() {
	scenes["clock-steps-back"] = func() string {
		r := deploy(setting("MACHINES", 1), 0, "standbys = 1").start()
		r.mustCLI("vault create /deeds --mode compliance --period 70s --settle 1s")
		if !control {
			for _, i := range r.others() {
				r.skew(i, -2*86400)
			}
			say("the time of day has stepped back by two days")
		}
		sleep(80)
		s := r.status()
		say("the cell's time is %v behind; alarms %q", time.Since(s.WallTime).Round(time.Second), s.Alarms)
		say("%s", strings.Split(r.mustCLI("status"), "\n")[0])
		sent := time.Now()
		a, err := r.admin.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "/deeds/deed", Mode: 0o644})
		if err != nil {
			if control || len(s.Alarms) == 0 {
				trouble("the deposit failed: %v", err)
			}
			say("the deposit is refused: %v", err)
			return ""
		}
		say("the deposit is confirmed, and dated %v back", sent.Sub(time.Unix(0, a.Attr.Ctime)).Round(time.Second))
		sleep(4)
		out, err := r.cli("rm /deeds/deed")
		if !strings.Contains(out, "RETAINED") {
			trouble("the deed has not settled: %s", out)
		}
		say("rm: %s", out)
		for _, i := range r.others() {
			r.skew(i, 0)
		}
		say("the time of day is right")
		sleep(2)
		out, err = r.cli("rm /deeds/deed")
		say("rm: %s", out)
		if age := time.Since(sent).Round(time.Second); err == nil && age < 70*time.Second {
			return fmt.Sprintf("a file under a compliance retention of 70 s was removed %v after its deposit", age)
		}
		return ""
	}

	scenes["restarting-follower"] = func() string {
		r := deploy(setting("MACHINES", 5), 0, "").start()
		sleep(6)
		victim := r.others(r.leader())[0]
		var over atomic.Bool
		defer over.Store(true)
		go func() {
			for !over.Load() && !control {
				r.signal(m(victim), syscall.SIGKILL)
				time.Sleep(time.Duration(setting("EVERY", 1500)) * ms)
			}
		}()
		sleep(4)
		hung := ""
		for hung == "" {
			for _, n := range r.status().Nodes {
				if n.Role == "active" {
					hung = n.ID
				}
			}
		}
		if r.signal(hung, syscall.SIGSTOP) == 0 {
			trouble("%s has no process", hung)
		}
		say("the seat %s is paused: %s", hung, r.brief())
		for paused := time.Now(); time.Since(paused) < 30*time.Second; sleep(0.1) {
			s := r.status()
			if s.Voting == 3 && !slices.ContainsFunc(s.Nodes, func(n client.Node) bool { return n.ID == hung && n.Role == "active" }) {
				took := time.Since(paused).Round(100 * ms)
				say("three seats vote after %v; m%d has started %d times", took, victim, r.logged(m(victim), "the node starts"))
				if took > 8*time.Second {
					return fmt.Sprintf("a hung seat was replaced only after %v", took)
				}
				return ""
			}
		}
		r.show()
		say("clients get %+v; m%d has started %d times", r.probe(2), victim, r.logged(m(victim), "the node starts"))
		return "a hung seat was not replaced in 30 s, with four sound monitors and six standbys"
	}
}

// burst gives so many new files an attribute of 60 kB each, as fast as the cell takes them.
func (r *Rig) burst(files int) {
	for _, op := range []meta.Op{meta.OpCreate, meta.OpSetXattr} {
		var done sync.WaitGroup
		var next atomic.Int64
		for range 24 {
			done.Go(func() {
				for n := next.Add(1); n <= int64(files); n = next.Add(1) {
					q := meta.Request{Op: op, Path: fmt.Sprint("/b", n), Mode: 0o644}
					if op == meta.OpSetXattr {
						value := make([]byte, 60000)
						rand.Read(value)
						q.Mode, q.Name, q.Value = 0, "user.big", string(value)
					}
					for range 20 {
						if _, err := r.admin.Do(ctx, &q); err == nil {
							break
						}
						sleep(0.1)
					}
				}
			})
		}
		t := time.Now()
		done.Wait()
		say("%d times %v took %v", files, op, time.Since(t).Round(ms))
	}
}

func init() {
	scenes["slow-catch-up"] = func() string {
		r := deploy(3, 0, "").start()
		sleep(3)
		r.off(3)
		sleep(4)
		files, rate := setting("FILES", 1000), setting("MBIT", 50)*125000
		r.burst(files)
		sleep(2)
		target := r.status().Checkpoint
		need := float64(3*files*60000) / float64(rate)
		say("each of three executors has missed %d MB, up to checkpoint %d; the link carries that in %.0f s", files*60/1000, target, need)
		if !control && setting("TC", 0) > 0 {
			// The kernel gives each of the two senders half of the rate.
			for _, i := range r.others(3) {
				sh("nsenter -n -t %d sh -ec 'tc qdisc add dev t%d root handle 1: htb; tc class add dev t%[2]d parent 1: classid 1:1 htb rate %[3]dbit burst 128k cburst 128k quantum 60000; "+
					"tc qdisc add dev t%[2]d parent 1:1 bfifo limit 1m; tc filter add dev t%[2]d parent 1: protocol ip u32 match ip dst 10.9.0.3 flowid 1:1'", r.holders[i].Process.Pid, i, rate*4)
			}
		} else if !control {
			r.net.add(&Rule{From: "*", To: "h3", Rate: rate})
		}
		if setting("BLANK", 0) > 0 {
			r.blank(3)
		}
		received := func() (mb int) {
			fmt.Sscan(sh("awk '/t3:/ {print int($2/1e6)}' /proc/%d/net/dev", r.holders[3].Process.Pid), &mb)
			return mb
		}
		before := received()
		r.boot(3)
		for t := time.Now(); time.Since(t).Seconds() < float64(setting("SPAN", 130)); {
			sleep(5)
			s, text, behind := r.status(), "", 0
			for _, n := range s.Nodes {
				if n.Machine == "h3" && n.Kind != "gateway" {
					text += fmt.Sprintf(" %s %s at %d;", n.ID, n.Role, n.Checkpoint)
					if n.Kind == "executor" && (n.Checkpoint < target || n.Resync != nil) {
						behind++
					}
				}
			}
			say("%d MB received; the cell is at %d;%s", received()-before, s.Checkpoint, text)
			if behind == 0 && text != "" {
				return ""
			}
		}
		r.show()
		return fmt.Sprintf("an idle cell's executors have not caught up on %d MB, after receiving %d MB", 3*files*60/1000, received()-before)
	}
}
