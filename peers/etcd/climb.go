package main

import (
	"context"
	"errors"
	"os"
	"time"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

// heldShare of the offered rate must be answered. A service that falls behind
// refuses nothing at first, and a run is too short to wait for its time-outs.
const heldShare = 0.98

// A service is one side of the comparison, running.
type service interface {
	// dial opens enough connections for so many of the generator's pacers.
	dial(ctx context.Context, pacers int) (conns []load.Conn, hangUp func(), err error)
	// expiryRate counts the expiries a second from now until ctx ends.
	expiryRate(ctx context.Context) (float64, error)
	// judge returns the reason, if any, for which the figures so far are void.
	judge(found *load.Findings) error
	stop() error
}

// A contender is a service that can be started in an empty folder.
type contender struct {
	name  string
	start func(ctx context.Context, dir string) (service, error)
}

// climb starts and fills the service, and offers it each rate until it fails to
// hold one. It returns a report for each rate offered.
func (c contender) climb(ctx context.Context, w *workload.Workload, rates []int) (reports []*report.Report, err error) {
	dir, err := os.MkdirTemp("", "ledgerline-compare-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	say("%s: starting in %s", c.name, dir)
	s, err := c.start(ctx, dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.stop()) }()
	say("%s: filling", c.name)
	ns, err := fill(ctx, s, w)
	if err != nil {
		return nil, err
	}
	for _, rate := range rates {
		r, err := offer(ctx, s, ns, atRate(w, rate))
		if err = errors.Join(err, s.judge(&ns.Findings)); err != nil {
			return reports, err
		}
		say("%s: offered %d, answered %.0f, p99 %s, refused %d, unknown %d, errors %.1f%%",
			c.name, rate, r.OpsPerS, p99(r), r.Refused, r.Unknown, 100*r.ErrorAnswerShare)
		if reports = append(reports, r); !held(r) {
			break
		}
	}
	return reports, nil
}

func held(r *report.Report) bool {
	return r.Refused == 0 && r.Unknown == 0 && r.OpsPerS >= heldShare*r.OfferedPerS
}

func atRate(w *workload.Workload, rate int) *workload.Workload {
	steady := *w
	steady.Rate = []workload.RateStep{{OpsPerS: float64(rate)}}
	return &steady
}

func fill(ctx context.Context, s service, w *workload.Workload) (*load.Namespace, error) {
	conns, hangUp, err := s.dial(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	ns := load.NewNamespace(load.Plan{Namespace: w.Namespace, Seed: w.Seed, Prefix: "compare"})
	return ns, ns.Fill(ctx, conns, func(int) {})
}

// offer runs a workload once.
func offer(ctx context.Context, s service, ns *load.Namespace, w *workload.Workload) (*report.Report, error) {
	conns, hangUp, err := s.dial(ctx, load.Pacers(w))
	if err != nil {
		return nil, err
	}
	defer hangUp()
	generator, err := load.NewGenerator(ctx, ns, w, conns)
	if err != nil {
		return nil, err
	}
	defer generator.Close()

	start, drained := time.Now(), make(chan bool)
	go func() { drained <- generator.Run(ctx, start) }()
	loading, stop := context.WithDeadline(ctx, start.Add(w.Total()))
	defer stop()
	select {
	case <-time.After(w.Warmup.Duration()):
	case <-loading.Done():
	}
	r := &report.Report{WarmupSeconds: float64(w.Warmup)}
	r.ExpiriesPerS, err = s.expiryRate(loading)
	if !<-drained {
		err = errors.Join(err, errors.New("some requests ended with neither an answer nor an error"))
	}
	generator.Recorder().Finish(r, time.Since(start))
	return r, errors.Join(err, context.Cause(ctx))
}
