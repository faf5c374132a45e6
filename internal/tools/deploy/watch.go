package deploy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

const watchEvery = 500 * time.Millisecond

// Watch moves the nodes of each machine that has been lost for replaceAfter, until ctx ends. It also sends
// the folder to each warden that lacks it. The cluster file tells it only which machines may take which nodes,
// so an edit that is not finished changes nothing.
func (f Folder) Watch(ctx context.Context, planPath string, replaceAfter time.Duration, out io.Writer) error {
	plan, err := f.readPlan(planPath)
	if err != nil {
		return err
	}
	r := &run{folder: f, out: out}
	for {
		edited, unreadable := f.readPlan(planPath)
		plan = cmp.Or(edited, plan)
		err = r.step(ctx, func(ctx context.Context) error { return r.mend(ctx, plan, replaceAfter) })
		pause := watchEvery
		if errors.Is(err, errCommitting) {
			pause = applyEvery
		}
		if !sleep(ctx, pause) {
			return nil
		}
		r.tell(cmp.Or(err, unreadable))
	}
}

func (f Folder) readPlan(path string) (*planner.Plan, error) {
	running, err := f.Layout()
	if err != nil {
		return nil, err
	}
	return planner.ReadPlanFor(path, running)
}

func (r *run) mend(ctx context.Context, plan *planner.Plan, replaceAfter time.Duration) error {
	err := r.publish(ctx, plan, r.layout)
	if err != nil {
		return err
	}
	unfit := func(machine string) bool {
		return r.undelivered(machine) != nil || slices.ContainsFunc(r.layout.Cells, func(c cluster.Cell) bool {
			return r.survey.view(c.Name) != nil && !r.survey.isFit(c.Name, machine)
		})
	}
	lost := func(cell, machine string) bool {
		c := r.layout.Cell(cell)
		return r.survey.isSilent(c, machine, replaceAfter) && r.survey.Health(c).IsOff(c, machine)
	}
	moves, homeless := plan.Avoiding(unfit).Replacements(r.layout, lost)
	err = cmp.Or(r.propose(ctx, moves), homeless)
	for _, c := range r.layout.Cells {
		if err == nil && r.survey.view(c.Name) == nil {
			err = leaderless(&c)
		}
	}
	return err
}
