package gateway

import (
	"context"

	"ledgerline/internal/core/node"
)

func DropForgedVouchers(ctx context.Context, actor node.Actor) error {
	return actor.(*gateway).dropForgedVouchers(ctx)
}
