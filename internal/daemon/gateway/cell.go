package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// shortestSerial is far below the 40 digits that are drawn for a certificate, so a shorter number would bar nobody.
const shortestSerial = 24

// cellService implements api.CellServer.
type cellService struct {
	api.UnsafeCellServer
	*gateway
}

func (s cellService) Eject(ctx context.Context, in *api.ExecutorRequest) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_EJECT, Executor: in.Executor})
}

func (s cellService) Rebuild(ctx context.Context, in *api.ExecutorRequest) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_REBUILD, Executor: in.Executor, Distrust: in.Distrust})
}

func (s cellService) Trust(ctx context.Context, in *api.ExecutorRequest) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_TRUST, Executor: in.Executor})
}

func (s cellService) Rotate(ctx context.Context, in *api.ExecutorRequest) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_ROTATE, Executor: in.Executor})
}

func (s cellService) AcceptClocks(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS})
}

func (s cellService) FollowClock(ctx context.Context, in *api.FollowClockRequest) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_FOLLOW_CLOCK, Monitor: in.Monitor})
}

func (s cellService) ClearQuarantine(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_CLEAR_QUARANTINE})
}

// Revoke returns only once the revocation is committed, and once two seats have
// journaled it, so that it outlives the monitors' disks as a write does.
func (s cellService) Revoke(ctx context.Context, in *api.RevokeRequest) (*emptypb.Empty, error) {
	entries, err := entriesOf(in)
	if err != nil {
		return nil, api.StatusError(err)
	}
	for _, entry := range entries {
		order := new(wire.Command)
		err = s.authorize(ctx, order)
		if err == nil {
			err = s.revoke(ctx, order, entry)
		}
		if err != nil {
			return nil, err
		}
	}
	// A seat answers a write only when every round up to it is on its disk. This one changes nothing, since no session has that number.
	_, err = metadataService{gateway: s.gateway}.do(ctx, &meta.Request{Op: meta.OpKeepAlive, Session: meta.Root})
	if !errors.Is(api.CodeError(err), meta.SessionEnded) {
		return nil, api.StatusError(fmt.Errorf("%w: the certificate is barred, but a recovery could still undo that, so repeat this when the cell answers", meta.OutcomeUnknown))
	}
	return new(emptypb.Empty), nil
}

func entriesOf(in *api.RevokeRequest) ([]string, error) {
	entry, err := pki.ParseSerial(in.Serial)
	if in.Serial == "" && in.Name != "" && in.IssuedBy > 0 {
		entry, err = revocation.OfName(in.Name, in.IssuedBy), nil
	} else if err == nil && (len(entry) < shortestSerial || in.Name != "") {
		err = fmt.Errorf("%w: give either a name, or the whole serial number of a certificate", meta.Invalid)
	}
	return revocation.Until(entry, in.Expires), err
}

// SwitchRules returns only once the switch is committed, which this gateway learns from a view.
func (s cellService) SwitchRules(ctx context.Context, in *api.SwitchRulesRequest) (*emptypb.Empty, error) {
	if _, err := s.order(ctx, &wire.Command{Kind: wire.Command_SWITCH_RULES, Rules: in.Rules}); err != nil {
		return nil, err
	}
	for {
		heard, err := s.picture(ctx)
		if err == nil && wire.RulesOf(heard.view) >= meta.Rules(in.Rules) {
			return new(emptypb.Empty), nil
		}
		select {
		case <-time.After(node.Tick):
		case <-ctx.Done():
			return nil, api.StatusError(meta.OutcomeUnknown)
		}
	}
}

func (s cellService) order(ctx context.Context, command *wire.Command) (*emptypb.Empty, error) {
	err := s.authorize(ctx, command)
	if err == nil {
		err = s.give(ctx, command)
	}
	return new(emptypb.Empty), err
}

// authorize puts the caller's certificate into an order, for the monitors to judge.
func (s cellService) authorize(ctx context.Context, command *wire.Command) error {
	if err := needAdmin(ctx, "steer the cell"); err != nil {
		return err
	}
	// Without a leader a gateway cannot know whether the list has been copied, and only an admission may bring one.
	if s.awaitsList.Load() && command.Kind != wire.Command_ADMIT {
		return api.StatusError(fmt.Errorf("%w: %w", meta.NoMajority, errNotInherited))
	}
	certificate := identityOf(ctx).certificate()
	bearer := bearerOf(certificate)
	command.Issuer = bearer.Serial
	command.IssuerName = bearer.Name
	command.IssuerIssued = bearer.Issued
	command.IssuerExpires = certificate.NotAfter.Unix()
	return nil
}

func (g *gateway) give(ctx context.Context, command *wire.Command) error {
	outcome, err := await(ctx, g, func(answer func(error)) { g.Command(command, answer) })
	if outcome != nil {
		return api.StatusError(outcome)
	}
	return err
}
