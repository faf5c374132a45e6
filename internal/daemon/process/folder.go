package process

import (
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
)

// folderOf has a monitor hold room against a full disk, if executors on other machines could then
// go on serving. Those beside it fail with the disk, since their stores take room as they need it.
func folderOf(config *Config, self *node.Peer) disk.FS {
	machine := config.Cell.MonitorMachines[self.ID]
	isElsewhere := func(executor node.Member) bool { return executor.Machine != machine }
	if self.Kind == node.Monitor && slices.ContainsFunc(config.Cell.Executors, isElsewhere) {
		return osdisk.Holding{Dir: osdisk.Dir(config.Dir)}
	}
	return osdisk.Dir(config.Dir)
}
