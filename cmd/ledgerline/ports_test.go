package main

import (
	"errors"
	"io"
	"net"
	"slices"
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
