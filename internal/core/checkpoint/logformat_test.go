package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// newestFormat returns the highest among the headers of an executor's kept checkpoints.
func newestFormat(t *testing.T, e *executor) (format byte) {
	names, err := e.env.Disk().List("checkpoints")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		file, err := disk.ReadFile(e.env.Disk(), "checkpoints/"+name)
		if err != nil {
			t.Fatal(err)
		}
		if at := len("LLWAL"); len(file) > at {
			format = max(format, file[at])
		}
	}
	return format
}

func TestKeptCheckpointsArePackedOnlyUnderRules8AndAWardenThatReadsThem(t *testing.T) {
	c := newCell(t, "a1", "b1")
	underOld, underNew := c.executors[0], c.executors[1]
	underOld.process, underNew.process = new(wire.Process), &wire.Process{LogFormat: wal.Format}
	c.churn(3)
	if newestFormat(t, underNew) == wal.Format {
		t.Error("the log was packed before the switch")
	}
	c.rules = meta.Rules8
	c.churn(3)
	if old, current := newestFormat(t, underOld), newestFormat(t, underNew); old == wal.Format || current != wal.Format {
		t.Errorf("the log has format %d under a warden of the last release, and %d under one of this", old, current)
	}
	c.cutPower(underNew)
	c.churn(3)
	c.awaitCurrent(underNew)
}
