package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/client/walk"
)

// How often progress is shown: on a terminal in place, and elsewhere as a new line.
const (
	redrawEvery = 500 * time.Millisecond
	logEvery    = 2 * time.Second
)

// readAhead is walk.Walker.Ahead. Only tests change it, to fix the order of listings.
var readAhead int

// report is what a command that goes through a tree says as it works: its progress, and each path that
// it fails on. It is an archive.Observer. Any number of goroutines may use it.
type report struct {
	ctx  context.Context
	out  *printer
	log  io.Writer
	verb string
	// inPlace says that the log is a terminal.
	inPlace        bool
	began          time.Time
	entries, bytes atomic.Uint64
	stop           func()

	// mu also guards out, for a command that prints while others may fail.
	mu     sync.Mutex
	drawn  bool
	failed int
	first  error
}

func progressFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("progress", false, "show progress on standard error even if that is no terminal")
}

// newReport is for a command with progressFlag, which must call end.
func newReport(in *invocation, cmd *cobra.Command, verb string) *report {
	return startReport(in, cmd, verb, isTerminal(cmd.ErrOrStderr()))
}

// newListingReport is for a command whose own output, on a terminal, shows its progress.
func newListingReport(in *invocation, cmd *cobra.Command, verb string) *report {
	return startReport(in, cmd, verb, isTerminal(cmd.ErrOrStderr()) && in.out.width == 0)
}

func startReport(in *invocation, cmd *cobra.Command, verb string, inPlace bool) *report {
	r := &report{ctx: in.ctx, out: in.out, log: cmd.ErrOrStderr(), verb: verb, inPlace: inPlace, began: time.Now(), stop: func() {}}
	asked, _ := cmd.Flags().GetBool("progress")
	if !asked && !inPlace {
		return r
	}
	ticker := time.NewTicker(logEvery)
	if inPlace {
		ticker.Reset(redrawEvery)
	}
	done := make(chan struct{})
	var showing sync.WaitGroup
	showing.Go(func() {
		for {
			select {
			case <-ticker.C:
				r.show()
			case <-done:
				return
			}
		}
	})
	r.stop = func() {
		ticker.Stop()
		close(done)
		showing.Wait()
		r.show()
	}
	return r
}

// Add counts an entry that has been dealt with, and bytes that AddBytes has not counted.
func (r *report) Add(bytes uint64) {
	r.entries.Add(1)
	r.AddBytes(bytes)
}

// AddBytes counts a part of a file.
func (r *report) AddBytes(bytes uint64) { r.bytes.Add(bytes) }

func (r *report) show() {
	seconds := time.Since(r.began).Seconds()
	entries, bytes := r.entries.Load(), r.bytes.Load()
	line := fmt.Sprintf("%s %s entries (%s a second)", r.verb, commas(entries), commas(uint64(float64(entries)/seconds)))
	if bytes > 0 {
		line += fmt.Sprintf(", %s (%s/s)", humanize.IBytes(bytes), humanize.IBytes(uint64(float64(bytes)/seconds)))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failed > 0 {
		line += fmt.Sprintf(", %d failed", r.failed)
	}
	r.erase()
	r.drawn = r.inPlace
	if !r.inPlace {
		line += "\n"
	}
	fmt.Fprint(r.log, line)
}

func (r *report) erase() {
	if r.drawn {
		eraseLine(r.log)
		r.drawn = false
	}
}

func (r *report) warn(format string, args ...any) { r.note("warning: " + fmt.Sprintf(format, args...)) }

// note prints a line on standard error.
func (r *report) note(line string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.erase()
	fmt.Fprintln(r.log, line)
}

// record is printer.record, at once and clear of the line of progress.
func (r *report) record(value any, text string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.erase()
	return cmp.Or(r.out.record(value, text), r.out.Flush())
}

// Fail takes an error that names a path, or nil. It returns the error only if the run cannot go on.
// A lone failure is left to the command's last line.
func (r *report) Fail(failure error) error {
	if failure == nil || isOutage(failure) || errors.Is(failure, context.Canceled) || r.ctx.Err() != nil {
		return failure
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.erase()
	r.failed++
	r.first = cmp.Or(r.first, failure)
	if r.failed == 2 {
		r.name(r.first)
	}
	if r.failed >= 2 {
		r.name(failure)
	}
	named, hasPath := errors.AsType[*walk.Error](failure)
	if !hasPath {
		return nil
	}
	return r.out.record(map[string]string{"path": named.Entry.Path(), "error": named.Err.Error()}, "")
}

func (r *report) name(failure error) { fmt.Fprintf(r.log, "not %s: %v\n", r.verb, failure) }

// end returns the command's error: the one that is given, or else that of the first path that failed.
func (r *report) end(err error) error {
	r.stop()
	r.erase()
	switch {
	case err != nil && r.failed == 1:
		r.name(r.first)
	case err == nil && r.failed > 1:
		return fmt.Errorf("%w (the first of %d paths that failed)", r.first, r.failed)
	}
	return cmp.Or(err, r.first)
}

// eachTree is eachPath for the tops of trees. No path at all stands for the root.
func (r *report) eachTree(paths []string, do func(path string) error) error {
	if len(paths) == 0 {
		paths = []string{"/"}
	}
	for _, path := range paths {
		err := r.Fail(about(path, do(path)))
		if err != nil {
			return r.end(err)
		}
	}
	return r.end(nil)
}
