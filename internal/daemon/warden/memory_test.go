package warden

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/input"
)

func TestExecutorsDivideHalfOfTheirMachinesMemory(t *testing.T) {
	for name, c := range map[string]struct {
		machine   int64
		executors []int // on the machine, by cell
		setting   input.Bytes
		want      int64
	}{
		"alone":             {4 << 30, []int{1}, 0, 2 << 30},
		"with another cell": {64 << 30, []int{1, 3}, 0, 8 << 30},
		"a small machine":   {2 << 30, []int{9}, 0, 256 << 20},
		"a huge machine":    {1 << 40, []int{1}, 0, 32 << 30},
		"set by hand":       {64 << 30, []int{1}, 128 << 20, 128 << 20},
	} {
		layout := new(cluster.Layout)
		for _, count := range c.executors {
			nodes := slices.Repeat([]cluster.Node{{Kind: node.Executor, Machine: "here"}}, count)
			nodes = append(nodes, cluster.Node{Kind: node.Monitor, Machine: "here"}, cluster.Node{Kind: node.Executor, Machine: "there"})
			layout.Cells = append(layout.Cells, cluster.Cell{Nodes: nodes, ExecutorMemory: c.setting})
		}
		cfg := &config{layout: layout, cell: &layout.Cells[0], machine: cluster.Machine{Name: "here"}}
		if got := cfg.executorMemory(c.machine); got != c.want {
			t.Errorf("%s: an executor gets %v, not %v", name, input.Bytes(got), input.Bytes(c.want))
		}
	}
}
