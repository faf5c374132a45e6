package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"ledgerline/meta"
)

const (
	// giveUpAfter is how long one request may keep failing outside the load.
	giveUpAfter  = 2 * time.Minute
	firstPause   = 10 * time.Millisecond
	longestPause = time.Second
)

// A pipeline runs jobs closed loop, a window of them at a time. It repeats a
// request that got no answer, after a pause in which the job keeps its part of
// the window: so the more the service refuses, the less is offered.
type pipeline struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	conns   []Conn
	window  chan struct{}
	running sync.WaitGroup
	started int
}

// A job is a request and what follows from its answer.
type job struct {
	request meta.Request
	// answered may change the request and return true to have it sent.
	answered func(j *job, code meta.Code, reply *meta.Reply) (again bool)
	// doubted says that an earlier attempt may have taken effect.
	doubted bool

	pipeline *pipeline
	conn     int
	paused   time.Duration
}

func newPipeline(ctx context.Context, conns []Conn, window int) *pipeline {
	p := &pipeline{conns: conns, window: make(chan struct{}, window)}
	p.ctx, p.fail = context.WithCancelCause(ctx)
	return p
}

// start waits for room and starts a job. It returns false once p has failed.
func (p *pipeline) start(j *job) bool {
	if p.ctx.Err() != nil {
		return false
	}
	select {
	case p.window <- struct{}{}:
	case <-p.ctx.Done():
		return false
	}
	// Runs of jobs share a connection, so that they travel in few packets.
	const run = 64
	j.pipeline, j.conn = p, p.started/run
	p.started++
	p.running.Add(1)
	j.send()
	return true
}

// wait returns when every job has ended, or one has failed.
func (p *pipeline) wait() error {
	idle := make(chan struct{})
	go func() {
		p.running.Wait()
		close(idle)
	}()
	select {
	case <-idle:
	case <-p.ctx.Done():
	}
	err := context.Cause(p.ctx)
	p.fail(nil)
	return err
}

func (j *job) send() { j.pipeline.conns[j.conn%len(j.pipeline.conns)].Go(&j.request, j.done) }

func (j *job) done(reply *meta.Reply, err error) {
	p, code := j.pipeline, codeOf(err)
	switch {
	case p.ctx.Err() != nil:
	case voted(code):
		if j.answered(j, code, reply) {
			j.paused = 0
			j.send()
			return
		}
	case j.paused > giveUpAfter:
		p.fail(fmt.Errorf("%s %s: %w", j.request.Op, j.request.Path, err))
	default:
		j.doubted = j.doubted || code == meta.OutcomeUnknown
		j.conn++
		pause := min(max(j.paused, firstPause), longestPause)
		pause = pause/2 + rand.N(pause)
		j.paused += pause
		time.AfterFunc(pause, j.send)
		return
	}
	<-p.window
	p.running.Done()
}
