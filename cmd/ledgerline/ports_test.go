package main

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/planner"
)

func TestUpWaitsForAGatewaysPortAndThenRefuses(t *testing.T) {
	layout, err := planner.Local(planner.Shape{Cells: 1, Gateways: 1, Variants: []string{"a", "b", "c"}})
	if err == nil {
		err = planner.ChoosePorts(layout)
	}
	if err != nil {
		t.Fatal(err)
	}
	known := layout.Cells[0].Gateways()
	squatter, err := net.Listen("tcp", known[0])
	if err != nil {
		t.Fatal(err)
	}
	command := new(cobra.Command)
	command.SetContext(t.Context())
	command.SetErr(io.Discard)

	usual := portPatience
	portPatience = 0
	err = awaitPorts(command, layout)
	portPatience = usual
	if !errors.Is(err, planner.ErrPortTaken) {
		t.Errorf("with the port taken for good: %v", err)
	}
	time.AfterFunc(300*time.Millisecond, func() { squatter.Close() })
	err = awaitPorts(command, layout)
	if err != nil || !slices.Equal(layout.Cells[0].Gateways(), known) {
		t.Errorf("with the port taken for a moment, %v became %v, %v", known, layout.Cells[0].Gateways(), err)
	}
}

func TestTheConsoleMovesIfItsPortIsTakenOrUnreadable(t *testing.T) {
	squatter := must(net.Listen("tcp", "127.0.0.1:0"))
	defer squatter.Close()
	_, taken, _ := net.SplitHostPort(squatter.Addr().String())
	for _, former := range []string{taken, "", "0.0.0.0:80", "70000"} {
		dir := t.TempDir()
		path := filepath.Join(dir, consolePortName)
		must(0, os.WriteFile(path, []byte(former), 0o600))
		var warnings strings.Builder
		address := keptConsoleAddress(dir, &warnings)
		kept := strings.TrimSpace(string(must(os.ReadFile(path))))
		if kept == former || address != "127.0.0.1:"+kept || former == taken && !strings.Contains(warnings.String(), "has moved") {
			t.Errorf("after %q the console is at %s, keeps %q and warns %q", former, address, kept, &warnings)
		}
	}
}
