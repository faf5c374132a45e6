package test

import (
	"testing"

	"ledgerline/client"
	"ledgerline/internal/lab/badsector"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func TestMonitorsAndGatewaysReturnFromUnreadableSectors(t *testing.T) {
	t.Parallel()
	for name, spoilt := range map[string][]string{
		"files": {
			"data/cell-0/m1/raft/0000.log", "data/cell-0/m2/stints", "data/cell-0/m3/life", "data/cell-0/g1/life",
			"keys/cell-0/m3.pem", "keys/cell-0/g1.pem", "lives/cell-0/e1",
		},
		"the folder of a log":    {"data/cell-0/m2/raft"},
		"the folder of the keys": {"keys/cell-0"},
		"the nodes' own folders": {"data/cell-0/m3", "data/cell-0/g1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := prepare(t)
			disk, err := badsector.New(t.TempDir())
			if err != nil {
				t.Skip("bad sectors need root, FUSE, mkfs.ext4 and loop devices: ", err)
			}
			t.Cleanup(func() { r.must(disk.Close()) })
			r.installFirst(setup{})
			r.runWholeCellFor(disk.Dir, meta.Request{Op: meta.OpMkdir, Path: "/kept", Mode: 0o755})
			for _, path := range spoilt {
				r.must(disk.Spoil("cell/" + path))
			}
			r.runWholeCellFor(disk.Dir, meta.Request{Op: meta.OpMkdir, Path: "/kept/too", Mode: 0o755})
			// What was set aside is still unreadable, and must not be in the way.
			r.runWholeCellFor(disk.Dir, meta.Request{Op: meta.OpStat, Path: "/kept/too"})
		})
	}
}

// runWholeCellFor starts the cell in a folder, waits until it is whole, has it serve a request, and stops it.
func (r *rig) runWholeCellFor(dir string, request meta.Request) {
	r.Helper()
	defer r.stop(dir)
	var err error
	r.Cell, err = cell.Start(r.patiently(), cell.Options{Dir: dir, Programs: r.installed, Args: noStandbys.up, Progress: r.Output()})
	r.must(err)
	r.awaitWhole()
	config, err := client.LoadConfig(r.Config())
	r.must(err)
	c, err := client.Dial(r.patiently(), config, client.Options{})
	r.must(err)
	defer c.Close()
	_, err = c.Do(r.patiently(), &request)
	r.must(err)
}
