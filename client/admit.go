package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// electionPatience is far longer than admitted monitors take to elect a leader.
	electionPatience = 30 * time.Second
	// consentPatience lets the monitors that have taken the word elect one, if they are enough without one that refuses.
	consentPatience = 3 * time.Second
	admitPause      = 250 * time.Millisecond
	// revocationsAtOnce fit in a message, even with the longest names.
	revocationsAtOnce = api.MaxFrameBytes / 512
)

// Admit has monitors that wait for an absent one go on without it. It succeeds once the cell has a leader.
// It fails if one of them cannot show that its disk holds all that it has acknowledged.
func (a Admin) Admit(ctx context.Context) error {
	return admission{a, api.CellClient.Admit}.give(ctx)
}

// AdmitAcceptingLoss is Admit without that proof at a gateway of release 0.7.0 or earlier, and otherwise the same as Admit.
// What is lost may be the caller's own revocation, so use AdmitRevoking with the authority's signature.
func (a Admin) AdmitAcceptingLoss(ctx context.Context) error {
	return admission{a, api.CellClient.AdmitAcceptingLoss}.give(ctx)
}

// AdmitRevoking is Admit with any number of revocations that the cell may have lost. It has them again before it serves.
// If the request accepts a loss and a disk was rolled back, confirmed writes may be lost.
func (a Admin) AdmitRevoking(ctx context.Context, request *api.AdmitRequest) error {
	return admission{a, func(to api.CellClient, ctx context.Context, none *emptypb.Empty, options ...grpc.CallOption) (*emptypb.Empty, error) {
		last, err := stageSurplus(ctx, to, request)
		if err != nil {
			return nil, err
		}
		reply, err := to.AdmitRevoking(ctx, last, options...)
		switch {
		case status.Code(err) != codes.Unimplemented:
			return reply, err
		case request.AcceptLoss:
			return to.AdmitAcceptingLoss(ctx, none, options...)
		}
		return to.Admit(ctx, none, options...)
	}}.give(ctx)
}

// stageSurplus sends ahead the revocations for which one message has no room, and returns the request that is left.
func stageSurplus(ctx context.Context, to api.CellClient, request *api.AdmitRequest) (*api.AdmitRequest, error) {
	left := request.Revocations
	var staged uint32
	for len(left) > revocationsAtOnce {
		_, err := to.StageRevocations(ctx, &api.AdmitRequest{Revocations: left[:revocationsAtOnce], Staged: staged})
		if status.Code(err) == codes.Unimplemented {
			break // a gateway of release 0.7.0 takes them if they fit
		} else if err != nil {
			return nil, err
		}
		left = left[revocationsAtOnce:]
		staged += revocationsAtOnce
	}
	return &api.AdmitRequest{AcceptLoss: request.AcceptLoss, AuthoritySignature: request.AuthoritySignature, Revocations: left, Staged: staged}, nil
}

// admission is an operator's word, of either kind.
type admission struct {
	Admin
	call func(api.CellClient, context.Context, *emptypb.Empty, ...grpc.CallOption) (*emptypb.Empty, error)
}

// asksForConsent reports whether a refusal is one that only the acceptance of a loss overcomes.
func asksForConsent(err error) bool {
	return err != nil && strings.Contains(err.Error(), "--accept-loss")
}

func (a admission) give(ctx context.Context) error {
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
func (a admission) admitUntilLed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, electionPatience)
	defer cancel()
	began := time.Now()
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
		err = a.admitAnywhere(ctx, first) // those that have it already refuse
		if asksForConsent(err) && time.Since(began) > consentPatience {
			return err
		}
	}
}

// admitAnywhere succeeds if any monitor takes the word. Each gateway may hear others.
func (a admission) admitAnywhere(ctx context.Context, first int) error {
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

func (a admission) admitAt(ctx context.Context, gateway int) error {
	return a.orderAt(ctx, gateway, func(ctx context.Context, to api.CellClient) (any, error) {
		return a.call(to, ctx, new(emptypb.Empty))
	})
}

// Standing returns the cell's rules and time of day, as a gateway has last heard them.
func (a Admin) Standing(ctx context.Context) (meta.Rules, time.Time, error) {
	heard, _, err := a.cell.survey(ctx)
	return meta.Rules(heard.GetRules()), heard.GetWallTime().AsTime(), err
}
