package warden

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/meta"
)

// vouchPatience is how long a warden whose folders look too old waits for a monitor elsewhere to show that they are only stale.
const vouchPatience = 10 * time.Second

// CheckRules refuses what Run would for the folders' age, so that a caller can do that before it writes anything.
func (w *Warden) CheckRules(ctx context.Context, layout *cluster.Layout, machine cluster.Machine) error {
	_, err := w.refusals(ctx, orders{layout, machine, w.Authority()})
	return err
}

// refusals returns why each cell's folders here look too old. It fails if that is certain of one.
func (w *Warden) refusals(ctx context.Context, o orders) (map[string]error, error) {
	refusals := map[string]error{}
	for i, cell := range o.layout.Cells {
		cfg := o.configOf(&o.layout.Cells[i])
		refusal, err := w.outdated(ctx, cfg)
		if err != nil {
			return nil, err
		}
		if refusal != nil && len(cfg.here(node.Monitor)) == len(cfg.described.Monitors) {
			return nil, fmt.Errorf("%s: %w", cell.Name, refusal) // nobody else could know better
		}
		refusals[cell.Name] = refusal
	}
	return refusals, nil
}

// outdated returns why this release could not go on from a cell's folders here, or nil. It changes nothing in them.
// A monitor's log shows most. Where none is at hand, the executors' folders are asked.
func (w *Warden) outdated(ctx context.Context, cfg *config) (refusal, err error) {
	for _, n := range cfg.here(node.Monitor) {
		log := logIn(DataDir(w.dir, cfg.cell.Name, n.ID), cfg.described)
		switch {
		case log == nil || log.State.Round == 0:
		case log.Outdated == nil || wire.RulesOf(log.State) > meta.NewestRules:
			return nil, nil // a node refuses the work of a later release by itself
		default:
			refusal = log.Outdated
		}
	}
	if refusal != nil {
		return refusal, nil
	}
	return w.outdatedByExecutors(ctx, cfg)
}

// outdatedByExecutors needs two variants, since one could show an old certificate. Where fewer are at hand, each is only held back (newSupervisor).
func (w *Warden) outdatedByExecutors(ctx context.Context, cfg *config) (refusal, err error) {
	variants := map[string]bool{}
	for _, n := range cfg.here(node.Executor) {
		dir := DataDir(w.dir, cfg.cell.Name, n.ID)
		if keptRulesIn(dir) >= meta.OldestRules { // which spares nearly every start the reading of checkpoints
			return nil, nil
		}
		newest, err := newestProvenIn(ctx, dir, cfg.disposal.Formerly)
		if err != nil && err == ctx.Err() { // what cannot be read only shows nothing
			return nil, err
		}
		if wire.RulesOf(newest) >= meta.OldestRules {
			return nil, nil
		}
		if newest.GetRound() > 0 {
			refusal = node.CheckRules(wire.RulesOf(newest))
			variants[n.Variant] = true
		}
	}
	if len(variants) < 2 {
		return nil, nil
	}
	return refusal, nil
}

// here returns this machine's nodes of one kind.
func (cfg *config) here(kind node.Kind) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(cfg.cell.Nodes), func(n cluster.Node) bool { return n.Kind != kind || n.Machine != cfg.machine.Name })
}

// awaitBroughtForward waits for a monitor's word that its cell needs no older rules. Older folders here are then stale copies, which catch up.
func (g *cellGroup) awaitBroughtForward(ctx context.Context) error {
	switch {
	case g.refusal == nil:
		return nil
	case meta.Rules(g.forwardTo.Load()) >= meta.OldestRules:
		g.log.Warn("the folders here are from before the cell's upgrade, and will catch up")
		g.refusal = nil
		return g.staff(ctx)
	case time.Since(g.began) > vouchPatience:
		return fmt.Errorf("%s: %w; if only this machine's disk is that old, start the other machines first", g.name, g.refusal)
	}
	return nil
}

// logIn returns nil for a log that cannot be read, which shows nothing.
func logIn(dir string, cell node.Cell) *monitor.Log {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil
	}
	defer root.Close()
	log, _ := monitor.ReadLog(osdisk.ReadOnly(root), &cell)
	return log
}

// keptRulesIn returns those of an executor's copy of the monitors' state, or 0 if that shows no round.
func keptRulesIn(dir string) meta.Rules {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0
	}
	defer root.Close()
	kept, _ := executor.ReadKeptState(osdisk.ReadOnly(root)) // what cannot be read shows nothing
	state := new(wire.State)
	_ = proto.Unmarshal(kept.GetCopy().GetState(), state)
	if state.Round == 0 {
		return 0
	}
	return wire.RulesOf(state)
}
