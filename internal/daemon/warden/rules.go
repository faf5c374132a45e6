package warden

import (
	"context"
	"fmt"
	"os"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/meta"
)

// refuseOldRules fails, before any node has touched its folder, if the executors here show that their cell
// follows rules which this release no longer has. One variant could show an old certificate, so it takes two.
// Where fewer are at hand, each node finds out for itself.
func (w *Warden) refuseOldRules(ctx context.Context, cfg *config) error {
	variants := map[string]bool{}
	var refusal error
	for _, n := range cfg.cell.Nodes {
		if n.Kind != node.Executor || n.Machine != cfg.machine.Name {
			continue
		}
		dir := DataDir(w.dir, cfg.cell.Name, n.ID)
		if keptRulesIn(dir) >= meta.OldestRules { // which spares nearly every start the reading of checkpoints
			return nil
		}
		newest, err := newestProvenIn(ctx, dir, cfg.disposal.Formerly)
		if err != nil {
			return err
		}
		if wire.RulesOf(newest) >= meta.OldestRules {
			return nil
		}
		if newest.GetRound() > 0 {
			refusal = node.CheckRules(wire.RulesOf(newest))
			variants[n.Variant] = true
		}
	}
	if len(variants) < 2 {
		return nil
	}
	return fmt.Errorf("%s: %w", cfg.cell.Name, refusal)
}

func keptRulesIn(dir string) meta.Rules {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0
	}
	defer root.Close()
	kept, _ := executor.ReadKeptState(osdisk.ReadOnly(root)) // what cannot be read shows nothing
	state := new(wire.State)
	_ = proto.Unmarshal(kept.GetCopy().GetState(), state)
	return wire.RulesOf(state)
}
