package main

import (
	"path/filepath"
	"testing"

	"ledgerline/internal/lab/celltest"
)

func TestMain(m *testing.M) { celltest.WithPrograms(m.Run) }

// The runner runs this test before any other, so that the compiler starves no cell.
func TestTheProgramsBuild(t *testing.T) {
	celltest.Released(t)
	buildExample(t)
}

// buildExample returns the path of the program of examples/go.
func buildExample(t *testing.T) string {
	dir, err := celltest.Build("example", "ledgerline/examples/go")
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "go")
}
