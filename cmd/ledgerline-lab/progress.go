package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/schollz/progressbar/v3"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
)

// say writes a line of progress, in the form that package cell uses.
func say(format string, args ...any) {
	fmt.Fprintf(os.Stderr, time.Now().Format("15:04:05.000 ")+format+"\n", args...)
}

// withProgress runs work of a known size under a progress bar, or with a line
// every few seconds if nobody is watching. It returns the rate a second.
func withProgress(what string, size int, work func(load.Progress) error) (float64, error) {
	var done atomic.Int64
	began, every := time.Now(), 5*time.Second
	rate := func() float64 { return float64(done.Load()) / time.Since(began).Seconds() }
	line := func() { say("%s: %d of %d, %.0f a second", what, done.Load(), size, rate()) }
	show, hide := line, func() {}
	if isatty.IsTerminal(os.Stderr.Fd()) {
		bar := progressbar.NewOptions(size, progressbar.OptionSetDescription(what), progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionClearOnFinish())
		show, hide, every = func() { _ = bar.Set64(done.Load()) }, func() { _ = bar.Clear() }, 100*time.Millisecond
	}
	ctx, stop := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for sleepUntil(ctx, time.Now().Add(every)) {
			show()
		}
	})
	err := work(func(count int) { done.Add(int64(count)) })
	stop()
	showing.Wait()
	hide()
	line()
	return rate(), err
}

// printSeconds prints the figures of each second, once most of its answers are in.
func printSeconds(ctx context.Context, recorder report.Recorder, start time.Time, total time.Duration) {
	const delay = 1500 * time.Millisecond
	for at := time.Duration(0); at < total; at += time.Second {
		sleepUntil(ctx, start.Add(at+delay))
		if time.Since(start) < at {
			return
		}
		fmt.Fprintln(os.Stderr, recorder.Point(int(at/time.Second)))
	}
}

// sleepUntil reports whether a time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
		return true
	case <-ctx.Done():
		return false
	}
}
