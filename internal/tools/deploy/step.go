package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/planner"
)

// Apply and Watch both go in steps. Each surveys the cluster, brings the folders up to what the cells have committed,
// and proposes the next moves. No step relies on the last, so a run may be killed anywhere, and may have rivals.

// obstacle is an error that may pass. Patience is how long Apply waits for that.
type obstacle struct {
	error
	patience time.Duration
}

func (o obstacle) Unwrap() error { return o.error }

const (
	// startPatience is for wardens that have only just been started.
	startPatience = 5 * time.Second
	usualPatience = time.Minute
	// operatorPatience is for a machine that somebody has to set up.
	operatorPatience = 15 * time.Minute
	// resyncPatience is far longer than the largest store takes.
	resyncPatience = 24 * time.Hour
)

// Lock keeps other commands from writing in the folder until unlock is called, or the process ends.
func (f Folder) Lock() (unlock func(), err error) {
	dir, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(dir.Fd()), unix.LOCK_EX) // on a file system without locks, two commands are like two copies of the folder
	return func() { dir.Close() }, nil
}

// run is what Apply and Watch share.
type run struct {
	folder Folder
	out    io.Writer
	// survey and layout are the present step's. The layout is the cluster's, as the folders have it or should.
	survey *Survey
	layout *cluster.Layout
	// written is the signature of the last layout that this run wrote the folder for.
	written []byte
	// proposed are the moves that it has yet to see made.
	proposed []planner.Move
	waitsFor string
}

// step surveys the cluster and calls act, with the folder locked.
func (r *run) step(ctx context.Context, act func(context.Context) error) error {
	unlock, err := r.folder.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	err = r.look(ctx)
	if err != nil {
		return err
	}
	r.proposed = slices.DeleteFunc(r.proposed, func(m planner.Move) bool {
		if m.IsMade(r.layout) {
			fmt.Fprintln(r.out, m)
		}
		return !m.IsDue(r.layout)
	})
	return act(ctx)
}

// look finds the cluster's layout, which may be ahead of the folder's, or behind it.
func (r *run) look(ctx context.Context) error {
	own, err := r.folder.Layout()
	if err != nil {
		return err
	}
	r.survey, err = r.folder.surveyNewest(ctx, own)
	if err != nil {
		return err
	}
	s := r.survey
	err = s.CheckKeys(r.folder)
	if err != nil {
		return err
	}
	if s.IsEmpty() {
		return obstacle{fmt.Errorf("no warden answers: start them, or open their port (%w)", s.failures[s.layout.Machines[0].Name]), startPatience}
	}
	s.isBeingSent = bytes.Equal(s.layout.Signature, r.written)
	r.layout = s.InForce(ctx, r.out)
	series := s.authority.Trust().Series
	for _, answer := range s.answers {
		if answer.Series.Newest < series.Newest {
			r.layout.Secret = own.Secret // which the rotation has changed
		}
	}
	for i, m := range r.layout.Machines {
		r.layout.Machines[i].Awaited = m.Awaited && !s.Answers(m.Name)
	}
	for _, c := range s.layout.Cells {
		if s.view(c.Name) != nil {
			err = r.folder.NoteFounding(c.Name)
		} else if s.IsAhead(&c) && warden.BeginningIn(string(r.folder), c.Name).Founded {
			err = leaderless(&c) // the folder's moves may be neither sent nor withdrawn
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publish makes a layout the cluster's: in the folder, and then with each warden that answers. It must move no node.
// A machine that the plan gives up gets no new series of keys. It does get the layout, since its monitor may lead.
func (r *run) publish(ctx context.Context, plan *planner.Plan, layout *cluster.Layout) error {
	s := r.survey
	layout.Sign(s.authority)
	highest := s.highestSerial()
	if !bytes.Equal(layout.Signature, s.layout.Signature) || layout.Serial < highest {
		layout.Serial = highest + 1
		layout.Sign(s.authority)
	}
	wasBehind, err := r.folder.catchUpWithEdits(s, layout)
	if err != nil {
		return err
	}
	if wasBehind || !bytes.Equal(layout.Signature, r.written) {
		err := r.folder.Write(layout)
		if err != nil {
			return err
		}
		r.written = layout.Signature
	}
	r.layout = layout
	s.layout = layout
	text := string(layout.Text())
	requests := map[string]*orders.Request{}
	for _, m := range layout.Machines {
		answer := s.answers[m.Name]
		if answer == nil {
			continue
		}
		authority := s.authority
		if plan.GivesUp(layout, m) && answer.Series.Newest < authority.Trust().Series.Newest {
			authority = authority.InSeries(answer.Series)
		}
		series := authority.Trust().Series
		err := r.folder.noteHolder(series, m.Name, layout.WardenAddress(m))
		if err != nil {
			return err
		}
		hasEdits := answer.Edits == nil || answer.Edits.HasAll(orders.EditsIn(string(r.folder)))
		if answer.Layout == text && answer.Series == series && hasEdits {
			continue
		}
		delivery, err := r.folder.deliveryFor(authority, layout, m)
		if err != nil {
			return err
		}
		requests[m.Name] = &orders.Request{Delivery: delivery}
	}
	s.ask(ctx, requests) // undelivered tells of a failure, which must not hold up the other machines
	return nil
}

// undelivered returns why a warden that answers lacks the layout, or nil.
func (r *run) undelivered(machine string) error {
	if !r.survey.Answers(machine) {
		return nil
	}
	return r.survey.failures[machine]
}

// propose offers each cell those of the moves that it can afford now. A later step sees what has become of them.
func (r *run) propose(ctx context.Context, moves []planner.Move) error {
	var chosen []planner.Move
	var obstacles []obstacle
	for i := range r.layout.Cells {
		now, waits := r.choose(&r.layout.Cells[i], moves)
		chosen = append(chosen, now...)
		obstacles = append(obstacles, waits...)
	}
	if len(chosen) == 0 {
		return mostHopeful(obstacles)
	}
	next := planner.After(r.layout, chosen)
	err := next.Check()
	if err != nil {
		return err
	}
	next.Sign(r.survey.authority)
	request := new(orders.Request)
	for i, c := range next.Cells {
		if !slices.Equal(c.Nodes, r.layout.Cells[i].Nodes) {
			request.Proposals = append(request.Proposals, next.Of(&c))
		}
	}
	requests := map[string]*orders.Request{}
	for machine := range r.survey.answers {
		requests[machine] = request
	}
	r.survey.ask(ctx, requests) // one warden is enough, and the next step tries again
	for _, m := range chosen {
		if !slices.Contains(r.proposed, m) {
			r.proposed = append(r.proposed, m)
		}
	}
	return obstacle{errCommitting, usualPatience}
}

var errCommitting = errors.New("the monitors have not committed the next layout: see `ledgerline status`")

func (r *run) choose(c *cluster.Cell, moves []planner.Move) (now []planner.Move, obstacles []obstacle) {
	var possible []planner.Move
	for _, m := range withoutCrowding(c, moves) {
		switch {
		case m.Cell != c.Name:
		// A new host gets no folder until its machine's old keys are superseded.
		case m.To == "", m.To == m.From, r.survey.isFit(c.Name, m.To) && r.undelivered(m.To) == nil:
			possible = append(possible, m)
		case r.survey.CheckRelease(c.Name, m.To) != nil:
			obstacles = append(obstacles, obstacle{r.survey.CheckRelease(c.Name, m.To), startPatience})
		case r.undelivered(m.To) != nil:
			obstacles = append(obstacles, obstacle{r.undelivered(m.To), usualPatience})
		case r.survey.Answers(m.To):
			obstacles = append(obstacles, obstacle{fmt.Errorf("%s does not hear the leader of %s, or is short of space", m.To, c.Name), usualPatience})
		default:
			obstacles = append(obstacles, r.awaitWarden(m.To))
		}
	}
	health := r.survey.Health(c)
	switch {
	case len(possible) == 0:
		return nil, obstacles
	case health == nil:
		return nil, []obstacle{leaderless(c)}
	case !r.survey.hasCommitted(r.layout, c):
		return nil, []obstacle{{errCommitting, usualPatience}}
	}
	now, err := health.affordable(c, possible)
	if err != nil {
		obstacles = append(obstacles, obstacle{err, health.patience()})
	}
	return now, obstacles
}

// withoutCrowding holds a monitor back while another has yet to leave its new machine.
func withoutCrowding(c *cluster.Cell, moves []planner.Move) []planner.Move {
	leaves := func(m planner.Move) bool { return m.Cell == c.Name && m.Kind == node.Monitor && m.From != m.To }
	return slices.DeleteFunc(slices.Clone(moves), func(m planner.Move) bool {
		return leaves(m) && slices.ContainsFunc(moves, func(other planner.Move) bool { return leaves(other) && other.From == m.To })
	})
}

func (h Health) patience() time.Duration {
	if slices.Contains(slices.Collect(maps.Values(h)), CatchingUp) {
		return resyncPatience
	}
	return usualPatience
}

func leaderless(c *cluster.Cell) obstacle {
	return obstacle{fmt.Errorf("%s has no leader: `ledgerline status` says what to do", c.Name), usualPatience}
}

func (r *run) awaitWarden(machine string) obstacle {
	return obstacle{fmt.Errorf("the warden of %s does not answer: copy %s there, and start it", machine, r.folder.Machine(machine)), operatorPatience}
}

// mostHopeful returns the obstacle that is worth the longest wait, since the others may pass with it; or nil.
func mostHopeful(obstacles []obstacle) error {
	if len(obstacles) == 0 {
		return nil
	}
	return slices.MaxFunc(obstacles, func(a, b obstacle) int { return cmp.Compare(a.patience, b.patience) })
}

// tell prints what the run waits for, unless it has just done so. Commits are too quick to be worth a line.
func (r *run) tell(err error) {
	text := ""
	if err != nil && !errors.Is(err, errCommitting) {
		text = err.Error()
	}
	if text != r.waitsFor && text != "" {
		fmt.Fprintln(r.out, "waiting:", text)
	}
	r.waitsFor = text
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
