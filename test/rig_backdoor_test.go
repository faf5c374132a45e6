package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/meta"
)

// backdooredVariant is the compromised one. Its program has testdata/backdoor/backdoor.go built in, and no other has.
const backdooredVariant = "btree"

// buildBackdoor returns the path of the compromised program.
func buildBackdoor() (string, error) {
	name := executorOf(backdooredVariant)
	dir, err := celltest.BuildWith("backdoor", func(scratch string) ([]string, error) {
		source, err := os.ReadFile("testdata/backdoor/backdoor.go")
		if err != nil {
			return nil, err
		}
		overlay, err := writeOverlay(map[string][]byte{"../internal/daemon/process/zz_liar.go": source}, scratch)
		return []string{"-tags", "faults", "-overlay", overlay, "../cmd/" + name}, err
	})
	return filepath.Join(dir, name), err
}

// backdooredRig is a cell with a liar that has no orders yet, and no load.
type backdooredRig struct {
	*testing.T
	*cell.Cell
	installed string
	config    *client.Config
	client    *client.Client
	admin     client.Admin
}

func startBackdoored(t *testing.T, up ...string) *backdooredRig {
	return startBackdooredWith(t, cell.Options{Args: up}, func(r *backdooredRig) {
		liar, err := buildBackdoor()
		r.must(err)
		r.install(liar, executorOf(backdooredVariant))
	})
}

// startBackdooredWith installs the usual programs, and then lets the caller replace some.
func startBackdooredWith(t *testing.T, options cell.Options, replace func(*backdooredRig)) *backdooredRig {
	t.Parallel()
	takeTurn(t)
	r := &backdooredRig{T: t, installed: t.TempDir()}
	honest, _ := filepath.Glob(filepath.Join(programs, "ledgerline*"))
	for _, path := range honest {
		r.install(path, filepath.Base(path))
	}
	replace(r)
	var err error
	options.Dir, options.Programs, options.Progress = t.TempDir(), r.installed, t.Output()
	t.Cleanup(func() {
		if r.Cell != nil {
			expectEffects(t, r.Cell)
			if err := r.Stop(); err != nil {
				t.Error(err)
			}
		}
		celltest.KeepLogs(t, cell.Logs(options.Dir))
	})
	r.Cell, err = cell.Start(r.within(patience), options)
	r.must(err)
	r.config, err = client.LoadConfig(r.Config())
	r.must(err)
	r.client = r.dial(0)
	r.admin, err = r.client.Admin("")
	r.must(err)
	return r
}

func (r *backdooredRig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *backdooredRig) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	r.Cleanup(cancel)
	return ctx
}

func (r *backdooredRig) dial(gateway int) *client.Client {
	c, err := client.Dial(r.within(patience), r.config, client.Options{Gateway: gateway})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r *backdooredRig) install(path, name string) {
	draft := filepath.Join(r.installed, "new")
	r.must(exec.Command("cp", path, draft).Run())
	r.must(os.Rename(draft, filepath.Join(r.installed, name)))
}

// mend puts the program without the backdoor in the liar's place.
func (r *backdooredRig) mend() {
	r.install(filepath.Join(programs, executorOf(backdooredVariant)), executorOf(backdooredVariant))
}

// order gives the liar's copies an order, which holds until it is healed.
func (r *backdooredRig) order(s fault.Setting) (incident int) {
	r.Helper()
	return r.inject(cell.Fault{Setting: s, Variant: backdooredVariant})
}

func (r *backdooredRig) inject(f cell.Fault) (incident int) {
	r.Helper()
	incident, err := r.Inject(r.within(patience), f)
	r.must(err)
	return incident
}

func (r *backdooredRig) await(what string, condition func(cell.Status) bool) cell.Status {
	r.Helper()
	status, err := r.Await(r.within(patience), condition)
	if err != nil {
		r.Fatalf("waiting for %s: %v", what, err)
	}
	return status
}

// comes reports whether a condition is met in time.
func (r *backdooredRig) comes(limit time.Duration, condition func(cell.Status) bool) bool {
	_, err := r.Await(r.within(limit), condition)
	return err == nil
}

func (r *backdooredRig) whole() cell.Status {
	r.Helper()
	return r.await("the cell to be whole", cell.Status.Whole)
}

// pickNodes returns the executors with a role that are, or are not, of the liar's variant.
func pickNodes(s cell.Status, role string, liars bool) []cell.Node {
	return slices.DeleteFunc(s.With(role), func(n cell.Node) bool { return (n.Variant == backdooredVariant) != liars })
}

// eject has an active give its seat to the variant in reserve.
func (r *backdooredRig) eject(active cell.Node) cell.Status {
	r.Helper()
	r.must(r.admin.Eject(r.within(patience), active.ID))
	return r.await("another seating", func(s cell.Status) bool { return s.Whole() && s.Node(active.ID).Role == "standby" })
}

// seatLiar returns the liar's active, after making sure that there is one.
func (r *backdooredRig) seatLiar() cell.Node {
	r.Helper()
	s := r.whole()
	if len(pickNodes(s, "active", true)) == 0 {
		s = r.eject(s.With("active")[0])
	}
	return pickNodes(s, "active", true)[0]
}

// unseatLiar makes the liar the variant in reserve.
func (r *backdooredRig) unseatLiar() cell.Status {
	r.Helper()
	s := r.whole()
	if seated := pickNodes(s, "active", true); len(seated) > 0 {
		s = r.eject(seated[0])
	}
	return s
}

// bystanderWaits is how a bystander's requests fared.
type bystanderWaits struct {
	waits  []time.Duration
	failed int
}

func (w bystanderWaits) median() time.Duration {
	return slices.Sorted(slices.Values(w.waits))[len(w.waits)/2]
}

func (w bystanderWaits) String() string {
	return fmt.Sprintf("%d requests, %d failed, median %v, worst %v", len(w.waits), w.failed,
		w.median().Round(100*time.Microsecond), slices.Max(w.waits).Round(time.Millisecond))
}

// bystand sends 50 reads a second through a client until the function that it returns is called.
func (r *backdooredRig) bystand(c *client.Client) (stop func() bystanderWaits) {
	var result bystanderWaits
	var mu sync.Mutex
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	running.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
			running.Go(func() {
				began := time.Now()
				patient, done := context.WithTimeout(context.Background(), 10*time.Second)
				defer done()
				_, err := c.Do(patient, &meta.Request{Op: meta.OpStat})
				mu.Lock()
				defer mu.Unlock()
				if result.waits = append(result.waits, time.Since(began)); err != nil {
					result.failed++
				}
			})
		}
	})
	stop = func() bystanderWaits {
		cancel()
		running.Wait()
		return result
	}
	r.Cleanup(func() { stop() })
	return stop
}

// processField returns the first number of a line in a process's status, such as "Uid" or "VmRSS".
func processField(pid int, field string) (value int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(text), "\n"+field+":")
	value = -1
	fmt.Sscan(rest, &value)
	return value
}

type liarEjection = client.Ejection
