package warden

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/daemon/cluster"
)

func TestAWardenRefusesTheSeedsOfAnotherImport(t *testing.T) {
	w := &Warden{dir: t.TempDir()}
	monday := &cluster.Layout{Backup: "monday", ImportedAt: 1}
	executor := DataDir(w.dir, "cell-0", "e1")
	err := errors.Join(BeginSeeding(w.dir, monday), os.MkdirAll(executor, 0o700), os.WriteFile(filepath.Join(executor, checkpoint.SeedFile), nil, 0o600))
	err = errors.Join(err, w.refuseOtherSeeds(monday))
	if err != nil {
		t.Fatal(err)
	}
	others := []*cluster.Layout{{Backup: "tuesday", ImportedAt: 2}, {Backup: "monday", ImportedAt: 2}, {}}
	ended, end := context.WithCancel(t.Context())
	end()
	for _, other := range others {
		err = w.Run(ended, other, cluster.Machine{}, Programs{}, nil)
		if err == nil || !strings.Contains(err.Error(), "another import") {
			t.Errorf("the warden of %+v gave %v", other, err)
		}
	}
	err = BeginSeeding(w.dir, others[0])
	if left := seedsIn(w.dir); err != nil || left != nil {
		t.Errorf("the next import left %q (%v)", left, err)
	}
}
