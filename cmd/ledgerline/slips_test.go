package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestApplyWithAMistypedFolderMakesNoNewCluster(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "cluster.toml")
	gatewaytest.Must(0, os.WriteFile(file, []byte("[[machines]]\nhost = \"127.0.0.1\"\ncores = 8\n"), 0o600))
	before := filesBeneath(dir)
	for _, dryRun := range []bool{true, false} {
		o := &deployOptions{dir: filepath.Join(dir, "deploymnet"), apply: true, dryRun: dryRun}
		err := o.run(endedCommand(), file)
		if err == nil || !strings.Contains(err.Error(), "deploymnet holds no cluster") || !maps.Equal(filesBeneath(dir), before) {
			t.Errorf("dry run %v: got %v, and %d files", dryRun, err, len(filesBeneath(dir)))
		}
	}
}

func TestAnInterruptionIsCalledThat(t *testing.T) {
	got := inPlainWords(fmt.Errorf("copying cell-0: %w; run it again", context.Canceled))
	if got != "copying cell-0: interrupted; run it again" {
		t.Errorf("got %q", got)
	}
}
