//go:build known

package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"ledgerline/meta"
)

func (r *Rig) show() {
	out, _ := r.cli("status")
	fmt.Println(out)
}

func (r *Rig) blank(i int) { sh("rm -rf %s/*", r.data(i)) }

// fillLog overwrites one attribute until the cell says that its log is full.
func (r *Rig) fillLog() bool {
	var over atomic.Bool
	var written atomic.Int64
	var done sync.WaitGroup
	for _, c := range r.raws() {
		for range 6 {
			done.Go(func() {
				for !over.Load() {
					if c.do(meta.Request{Op: meta.OpSetXattr, Path: "/", Name: "user.big", Value: strings.Repeat("x", 60000)}).Code == meta.OK {
						written.Add(60000)
					} else {
						sleep(0.05)
					}
				}
			})
		}
	}
	defer done.Wait()
	defer over.Store(true)
	for last, still := int64(0), 0; written.Load() < 1400<<20; sleep(1) {
		if still++; written.Load() != last {
			last, still = written.Load(), 0
		}
		if still >= 4 && last > 900<<20 {
			say("the cell stopped after %d MiB: %q", last>>20, r.status().Alarms)
			return true
		}
	}
	return false
}

func init() {
	// steps plays the words of STEPS, to look around.
	scenes["steps"] = func() string {
		r := deploy(setting("MACHINES", 3), setting("DISK", 0), os.Getenv("SETTINGS")).start()
		r.show()
		var l *Load
		for _, step := range strings.Split(os.Getenv("STEPS"), ",") {
			var verb string
			var a, b int
			fmt.Sscan(step, &verb, &a, &b)
			say("> %s", step)
			switch verb {
			case "load":
				l = r.load(100 * ms)
				l.model(a, b)
			case "off":
				r.off(a)
			case "boot":
				r.boot(a)
			case "blank":
				r.blank(a)
			case "skew":
				r.skew(a, int32(b))
			case "sleep":
				sleep(float64(a))
			case "churn":
				r.churn(a, b)
			case "fill":
				r.fillLog()
			case "killleader":
				r.signal(r.status().Leader, syscall.SIGKILL)
			case "kill":
				r.signal(strings.Fields(step)[1], syscall.SIGKILL)
			case "show":
				r.show()
			case "cli":
				out, err := r.cli(step[4:])
				say("%s %v", out, err)
			case "watch":
				for range a {
					say("%+v\n       %s", r.probe(10), r.brief())
				}
			}
		}
		if l != nil {
			return l.finish()
		}
		return ""
	}
	// pairs takes each pair of machines: of five both go away, and of four the second loses its disk.
	scenes["pairs"] = func() string {
		r := deploy(setting("MACHINES", 4), 0, os.Getenv("SETTINGS")).start()
		r.show()
		l := r.load(100 * ms)
		l.model(4, 300)
		for _, a := range r.others() {
			for _, b := range r.others(a) {
				if r.n >= 5 && b < a {
					continue
				}
				sleep(4)
				before := r.brief()
				l.takeGap()
				r.off(a)
				r.off(b)
				if r.n == 4 {
					r.blank(b)
					r.boot(b)
				}
				sleep(float64(setting("SPAN", 15)))
				say("h%d h%d: gap %v\n   from %s\n   to %s", a, b, l.takeGap(), before, r.brief())
				for _, i := range slices.DeleteFunc([]int{a, b}, func(i int) bool { return r.wardens[i] != nil }) {
					r.boot(i)
				}
				if !r.awaitWhole(70) {
					r.show()
					return "stuck"
				}
			}
		}
		return l.finish()
	}
}

// churn overwrites the large attributes of some files for some seconds.
func (r *Rig) churn(files, seconds int) {
	var over atomic.Bool
	var next, written, full atomic.Int64
	for _, c := range r.raws() {
		for range 3 {
			go func() {
				value := make([]byte, 60000)
				for !over.Load() {
					n := int(next.Add(1))
					path := fmt.Sprint("/c", n%files)
					rand.Read(value)
					switch c.do(meta.Request{Op: meta.OpSetXattr, Path: path, Name: "user.big", Value: string(value)}).Code {
					case meta.OK:
						written.Add(60000)
					case meta.NotFound:
						c.do(meta.Request{Op: meta.OpCreate, Path: path, Mode: 0o644})
					case meta.NoSpace:
						full.Add(1)
					}
					sleep(0.03)
				}
			}()
		}
	}
	for range seconds / 15 {
		sleep(15)
		say("%d MiB, %d NO_SPACE; %s\n%s", written.Load()>>20, full.Load(), r.brief(),
			sh("cd %s; df -m --output=avail disk? | xargs; du -sm disk1/*/*/*/{checkpoints,store} disk1/*/*/*/checkpoints disk1/*/*/checkpoints 2>/dev/null | xargs", dir))
	}
	over.Store(true)
}
