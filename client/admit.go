package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// electionPatience is far longer than admitted monitors take to elect a leader.
	electionPatience = 30 * time.Second
	admitPause       = 250 * time.Millisecond
)

// Admit has monitors that wait for an absent one go on without it. It is the operator's
// word that none of them has had its disk rolled back. It succeeds once the cell has a leader.
func (a Admin) Admit(ctx context.Context) error {
	heard, first, err := a.cell.survey(ctx)
	if err != nil {
		return err
	}
	if !heard.Stale {
		return a.admitAt(ctx, first)
	}
	err = a.admitAnywhere(ctx, first)
	if err != nil {
		return err
	}
	return a.admitUntilLed(ctx)
}

// admitUntilLed repeats the word. A monitor takes it only once it has waited a second, so one may have been alone in that.
func (a Admin) admitUntilLed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, electionPatience)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: a monitor has taken the command, but there is still no leader; the status says why", meta.OutcomeUnknown)
		case <-time.After(admitPause):
		}
		heard, first, err := a.cell.survey(ctx)
		if err == nil && !heard.Stale {
			return nil
		}
		_ = a.admitAnywhere(ctx, first) // those that have it already refuse
	}
}

// admitAnywhere succeeds if any monitor takes the word. Each gateway may hear others.
func (a Admin) admitAnywhere(ctx context.Context, first int) error {
	err := a.admitAt(ctx, first)
	for gateway := range a.cell.gateways.all() {
		if err == nil || gateway == first {
			continue
		}
		other := a.admitAt(ctx, gateway)
		switch {
		case other == nil:
			err = nil
		case !strings.Contains(err.Error(), other.Error()):
			err = fmt.Errorf("%w; through %s: %v", err, a.cell.gateways.address(gateway), other)
		}
	}
	return err
}

func (a Admin) admitAt(ctx context.Context, gateway int) error {
	return a.orderAt(ctx, gateway, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Admit(ctx, new(emptypb.Empty))
	})
}
