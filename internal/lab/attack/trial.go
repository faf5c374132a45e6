// Package attack measures what hostile users can do to a bystander in a running
// cell. All of them have ordinary users' certificates, under names of their own.
//
// attacks.go lists the attacks, user.go prepares one, and flood.go sends it.
package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

// Trial is a bystander in a cell, beside which attacks are tried one after another.
type Trial struct {
	Cell *cell.Cell
	// Scratch is a folder for the users' keys.
	Scratch string
	// Names is how many users make each attack together.
	Names int
	// Scale, at most 1, multiplies the size of what an attack builds before it begins.
	Scale float64
	// BystanderPerS is the bystander's requests a second. At 0 the attackers have the cell to themselves.
	BystanderPerS float64
	// Duration is how long each attack lasts.
	Duration time.Duration
	// Ambush has each attack begin while the bystander is away.
	Ambush bool

	// id keeps apart the names and directories of trials in one cell.
	id        string
	admin     *client.Client
	bystander *bystander
	lastUID   uint32
}

const (
	calmSpans = 3
	// leadTime is how long the bystander is at work before an attack.
	leadTime = 500 * time.Millisecond
	// ambushTime is how long the attackers are before the bystander, in an ambush. The cell has forgotten it by then.
	ambushTime = 8 * time.Second
	// landingTime is how much longer an attack may go on, until it has had its effect.
	landingTime = 30 * time.Second
	// aftermath is how long the bystander is still measured after an attack, whose work may outlast it.
	aftermath = 500 * time.Millisecond
)

// Run gives report the calm, and then the outcome of each attack.
func (t *Trial) Run(ctx context.Context, attacks []Attack, report func(Outcome)) error {
	config, err := client.LoadConfig(t.Cell.Config())
	if err != nil {
		return err
	}
	t.admin, err = client.Dial(ctx, config, client.Options{})
	if err != nil {
		return err
	}
	defer t.admin.Close()
	t.id = fmt.Sprintf("%06x", rand.Uint32()>>8)
	t.lastUID = 10_000
	u, err := t.newUser(ctx, "bystander")
	if err != nil {
		return err
	}
	defer u.client.Close()
	t.bystander, err = newBystander(u)
	if err != nil {
		return fmt.Errorf("preparing the bystander: %w", err)
	}

	report(t.calm(ctx))
	for _, a := range attacks {
		outcome, err := t.try(ctx, a)
		if err != nil {
			return fmt.Errorf("%s: %w", a.Name, err)
		}
		report(outcome)
	}
	return ctx.Err()
}

// calm returns the median of several spans, so that one stall of the machine does not excuse every attack.
func (t *Trial) calm(ctx context.Context) Outcome {
	t.observe(ctx, Calm, t.Duration)
	spans := make([]Outcome, calmSpans)
	for i := range spans {
		spans[i] = t.observe(ctx, Calm, t.Duration)
	}
	slices.SortFunc(spans, func(a, b Outcome) int { return cmp.Compare(a.Bystander.WriteP99MS, b.Bystander.WriteP99MS) })
	return spans[calmSpans/2]
}

// observe runs the bystander for some time.
func (t *Trial) observe(ctx context.Context, name string, duration time.Duration) Outcome {
	outcome := Outcome{Attack: name}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var watching sync.WaitGroup
	watching.Go(func() { outcome.PeakMiB = peakMemory(ctx, t.Cell) })
	outcome.Bystander = t.bystander.run(ctx, t.BystanderPerS)
	watching.Wait()
	return outcome
}

func (t *Trial) try(ctx context.Context, a Attack) (Outcome, error) {
	ejected := len(t.Cell.Account().Ejections)
	users, floods, err := t.prepare(ctx, a)
	if err != nil {
		return Outcome{}, errors.Join(err, t.dismiss(ctx, users))
	}
	answers := new(answers)
	var headStart time.Duration
	if t.Ambush {
		headStart = ambushTime
	} else {
		t.observe(ctx, Calm, leadTime)
	}
	attacking, stop := context.WithTimeout(ctx, headStart+t.Duration+landingTime)
	defer stop()
	var flooding sync.WaitGroup
	flooding.Go(func() {
		defer stop()
		time.Sleep(headStart + t.Duration)
		for attacking.Err() == nil && answers[a.lands].Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	})
	for _, f := range floods {
		flooding.Go(func() { f.run(attacking, answers) })
	}
	time.Sleep(headStart)
	outcome := t.observe(ctx, a.Name, t.Duration+aftermath)
	flooding.Wait()

	outcome.Answers = answers.byName()
	outcome.Landed = answers[a.lands].Load() > 0
	err = t.dismiss(ctx, users)
	for _, e := range t.Cell.Account().Ejections[ejected:] {
		outcome.Ejections = append(outcome.Ejections, fmt.Sprintf("%s (%s) as %s: %s", e.Node, e.Variant, e.Reason, e.Detail))
	}
	return outcome, err
}

// prepare makes new users for each attack, so that none begins with its quotas spent.
func (t *Trial) prepare(ctx context.Context, a Attack) (users []*user, floods []*flood, err error) {
	for range t.Names {
		u, err := t.newUser(ctx, a.Name)
		if err != nil {
			return users, nil, err
		}
		users = append(users, u)
	}
	floods = make([]*flood, len(users))
	var group errgroup.Group
	for i, u := range users {
		group.Go(func() error {
			floods[i] = newFlood(u, a)
			return u.err
		})
	}
	return users, floods, group.Wait()
}

func (t *Trial) newUser(ctx context.Context, role string) (*user, error) {
	t.lastUID++
	caller := meta.Caller{Name: fmt.Sprint(role, "-", t.id, "-", t.lastUID), User: meta.User{UID: t.lastUID, GID: t.lastUID}}
	folder := filepath.Join(t.Scratch, caller.Name)
	_, err := deploy.Folder(filepath.Dir(t.Cell.Config())).Issue(caller, time.Now().Add(24*time.Hour), folder)
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(filepath.Join(folder, deploy.ClientConfigName))
	if err != nil {
		return nil, err
	}
	connection, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		return nil, err
	}
	u := &user{ctx: ctx, trial: t, name: caller.Name, config: config, client: connection}
	u.home = u.mkdir(0, caller.Name)
	return u, u.err
}

// dismiss ends the users' sessions and watches, as an operator would after an attack.
func (t *Trial) dismiss(ctx context.Context, users []*user) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, u := range users {
		u.client.Close()
		group.Go(func() error {
			return persist(ctx, func() error { return t.admin.EndSessions(ctx, u.name, meta.Override) })
		})
	}
	return group.Wait()
}
