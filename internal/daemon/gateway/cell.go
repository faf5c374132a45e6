package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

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

func (s cellService) ClearQuarantine(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_CLEAR_QUARANTINE})
}

func (s cellService) Admit(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_ADMIT})
}

// Revoke returns only once the revocation is committed, which this gateway learns as the others
// do, and once two seats have journaled it, so that it outlives the monitors' disks as a write does.
func (s cellService) Revoke(ctx context.Context, in *api.RevokeRequest) (*emptypb.Empty, error) {
	serial, err := pki.ParseSerial(in.Serial)
	if err != nil {
		return nil, api.StatusError(err)
	}
	if _, err := s.order(ctx, &wire.Command{Kind: wire.Command_REVOKE, Serial: serial}); err != nil {
		return nil, err
	}
	for !s.guests.isRevoked(serial) {
		select {
		case <-time.After(node.Tick):
		case <-ctx.Done():
			return nil, api.StatusError(meta.OutcomeUnknown)
		}
	}
	// A seat answers a write only when every round up to it is on its disk. This one changes nothing, since no session has that number.
	_, err = metadataService{gateway: s.gateway}.do(ctx, &meta.Request{Op: meta.OpKeepAlive, Session: meta.Root})
	if !errors.Is(api.CodeError(err), meta.SessionEnded) {
		return nil, api.StatusError(fmt.Errorf("%w: the certificate is barred, but a recovery could still undo that, so repeat this when the cell answers", meta.OutcomeUnknown))
	}
	return new(emptypb.Empty), nil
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
	if err := needAdmin(ctx, "steer the cell"); err != nil {
		return nil, err
	}
	certificate := identityOf(ctx).certificate()
	command.Issuer = pki.Serial(certificate)
	command.IssuerExpires = certificate.NotAfter.Unix()
	outcome, err := await(ctx, s.gateway, func(answer func(error)) { s.Command(command, answer) })
	if outcome != nil {
		err = api.StatusError(outcome)
	}
	return new(emptypb.Empty), err
}
