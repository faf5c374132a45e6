package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/meter"
	"ledgerline/internal/lab/report"
)

// connectionsPerGateway is the lab's default.
const connectionsPerGateway = 2

// ledgerline is a cell as "ledgerline up" makes it by default.
type ledgerline struct {
	cell   *cell.Cell
	config *client.Config
}

func startLedgerline(ctx context.Context, dir string) (service, error) {
	c, err := cell.Start(ctx, cell.Options{Dir: dir, Progress: os.Stderr})
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(c.Config())
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return ledgerline{c, config}, nil
}

func (l ledgerline) dial(ctx context.Context, pacers int) ([]load.Conn, func(), error) {
	gateways := len(l.config.Cells[0].Gateways)
	return load.Dial(ctx, l.config, gateways*max(connectionsPerGateway, (pacers+gateways-1)/gateways))
}

func (l ledgerline) expiryRate(ctx context.Context) (float64, error) {
	observer, err := client.Dial(ctx, l.config, client.Options{})
	if err != nil {
		return 0, err
	}
	defer observer.Close()
	r := report.Report{Files: 1}
	meter.Measure(ctx, observer).Report(&r)
	return r.ExpiriesPerS, nil
}

func (l ledgerline) judge(found *load.Findings) error {
	if wrong := found.Violations(); len(wrong) > 0 {
		return fmt.Errorf("a wrong answer: %s", wrong[0])
	}
	if ejections := l.cell.Account().Ejections; len(ejections) > 0 {
		return fmt.Errorf("%s was ejected as %s, without a fault", ejections[0].Node, ejections[0].Reason)
	}
	return nil
}

func (l ledgerline) stop() error { return l.cell.Stop() }
