package main

import (
	"context"
	"errors"
	"fmt"

	"ledgerline/meta"
)

var errTooWide = advised{fmt.Errorf("%w: its links are in too many directories to protect all their paths at once; "+
	"remove some, or have an administrator with uid 0 add --stepwise", meta.TooManyLinks)}

func (p *protector) send(ctx context.Context, do func(context.Context, *meta.Request) (*meta.Reply, error), request meta.Request) (*meta.Reply, error) {
	if p.stepwise {
		request.Flags |= meta.Stepwise
	}
	reply, err := do(ctx, &request)
	if errors.Is(err, meta.TooManyLinks) {
		return nil, errTooWide
	}
	return reply, err
}
