//go:build known

package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// threeOfFour returns a cell of four machines, of which the last is away.
func threeOfFour() *Rig {
	r := deploy(4, 0, "").start()
	sleep(3)
	r.off(4)
	sleep(5)
	if !r.serves(20) {
		trouble("three machines do not serve")
	}
	return r
}

func (r *Rig) mustLead() int {
	lead := r.leader()
	if lead == 0 {
		trouble("no leader")
	}
	return lead
}

func (r *Rig) serves(seconds float64) bool {
	for t := time.Now(); time.Since(t).Seconds() < seconds; {
		if r.probe(1).Writes["OK"] > 0 {
			return true
		}
	}
	return false
}

// spoil makes the first (or with LAST=1 the last) block of each file or folder unreadable. The machine is off.
func (r *Rig) spoil(i int, patterns string) {
	d := r.disks[i]
	names, _ := try("cd %s; ls -d %s 2>/dev/null", r.data(i), patterns)
	d.unmount()
	var bad []int64
	for _, name := range strings.Fields(names) {
		out, _ := try("debugfs -R 'blocks /%s' %s 2>/dev/null", name, d.image)
		if blocks := strings.Fields(out); len(blocks) > 0 {
			block, _ := strconv.ParseInt(blocks[setting("LAST", 0)*(len(blocks)-1)], 10, 64)
			bad = append(bad, block)
		}
	}
	d.mu.Lock()
	for _, block := range bad {
		d.bad[block] = true
	}
	d.mu.Unlock()
	d.mount()
	say("h%d has %d bad sectors, in %.300q", i, len(bad), strings.Join(strings.Fields(names), " "))
}

func init() {
	scenes["slow-chain"] = func() string {
		r := threeOfFour()
		var gaps []time.Duration
		for range 5 {
			from := r.mustLead()
			rest := r.others(from, 4)
			if control {
				from = rest[1]
			}
			heal := r.net.cut(m(from), m(rest[0]))
			gaps = append(gaps, r.probe(4).WriteGap)
			heal()
			sleep(3)
		}
		slices.Sort(gaps)
		say("gaps: %v", gaps)
		if gaps[len(gaps)/2] > time.Second {
			return fmt.Sprintf("a leader that was cut off from its majority cost %v", gaps)
		}
		return ""
	}

	scenes["lagging-chain"] = func() string {
		r := threeOfFour()
		lead := r.mustLead()
		rest := r.others(lead, 4)
		heal := r.net.cut(m(lead), m(rest[0]))
		if !control {
			mend := r.net.cut(m(lead), m(rest[1]))
			sleep(8)
			mend()
		}
		sleep(1)
		if r.serves(30) {
			return ""
		}
		r.show()
		heal()
		if !r.serves(20) {
			trouble("the cell stays down with the link mended")
		}
		return fmt.Sprintf("nothing was answered for 30 s, though m%d reached a majority", rest[1])
	}

	scenes["unreadable-keys"] = func() string {
		r := deploy(3, 900, "").start()
		r.probe(3)
		r.off(2)
		if control {
			r.spoil(2, "keys/cell-0/*")
		} else {
			r.spoil(2, "keys/cell-0")
		}
		r.boot(2)
		sleep(3)
		if r.awaitWhole(100) {
			return ""
		}
		say("%s", sh("tail -n 3 %s/logs2/warden.out", dir))
		return fmt.Sprintf("h2 runs %d processes 100 s after a start with one unreadable sector", len(r.pids(2)))
	}
}
