package meter

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/daemon/trace"
)

func TestSavedStagesDoNotDependOnTheMachinesClocks(t *testing.T) {
	folder := t.TempDir()
	var paths []string
	save := func(name string, clockAhead int64, events ...trace.Event) {
		for i := range events {
			events[i].At = (1000 + events[i].At + clockAhead) * int64(time.Millisecond)
		}
		var file bytes.Buffer
		packed := gzip.NewWriter(&file)
		path := filepath.Join(folder, "7.cell-0."+name)
		err := errors.Join(gob.NewEncoder(packed).Encode(events), packed.Close(), os.WriteFile(path, file.Bytes(), 0o600))
		if err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	save("gateway.g1", 0, trace.Event{Kind: trace.Submitted, At: 1, Bundle: 9, Requests: 1},
		trace.Event{Kind: trace.Replied, At: 10, Bundle: 9, Round: 7, Executor: "e1"}, trace.Event{Kind: trace.Replied, At: 18, Bundle: 9, Round: 7, Executor: "e2"})
	save("monitor.m1", -40, trace.Event{Kind: trace.Submitted, At: 2, Bundle: 9},
		trace.Event{Kind: trace.Previewed, At: 5, Round: 7}, trace.Event{Kind: trace.Delivered, At: 8, Round: 7})
	save("monitor.m2", 0)
	save("executor.e2", 30, trace.Event{Kind: trace.Delivered, At: 10, Round: 7}, trace.Event{Kind: trace.Replied, At: 15, Bundle: 9, Round: 7})
	reads, writes, err := SavedStages(paths)
	var took []float64
	for _, stage := range writes {
		took = append(took, stage.InSlowest)
	}
	if err != nil || reads != nil || !slices.Equal(took, []float64{2, 3, 3, 2, 5, 2, 17}) {
		t.Errorf("the writes' stages took %v, and the reads' %v: %v", took, reads, err)
	}
}
