package checkpoint

// A seat writes to the checkpoint log twice for each checkpoint: its changes, and later its certificate.
// On a slow disk a sync for each would take longer than the time between two cuts, and
// a promotion would wait behind them all. So whatever is written during one sync shares the next.

// syncs is what waits for the checkpoint log to be durable.
type syncs struct {
	// waiting is for the writes that were queued after the last sync.
	waiting []func()
	busy    bool
}

// writeLog runs a job that appends to the checkpoint log, and calls synced once that is durable.
// The calls keep their order. The caller ends its writes with startSync.
func (mgr *Manager) writeLog(job func() error, synced func()) {
	mgr.logging.Do(job, nil)
	mgr.syncs.waiting = append(mgr.syncs.waiting, synced)
}

func (mgr *Manager) startSync() {
	if mgr.syncs.busy || len(mgr.syncs.waiting) == 0 {
		return
	}
	covered := mgr.syncs.waiting
	mgr.syncs = syncs{busy: true}
	mgr.logging.Do(func() error { return mgr.checkpointLog.sync() }, func() {
		for _, synced := range covered {
			synced()
		}
		mgr.syncs.busy = false
		mgr.startSync()
	})
}
