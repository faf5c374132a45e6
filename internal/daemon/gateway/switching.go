package gateway

import (
	"context"
	"fmt"

	"ledgerline/api"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// checkStoreMarked keeps an older program from giving a cell a trash. It may leave the store open to a collect that knows none.
func (s cellService) checkStoreMarked(ctx context.Context, in *api.SwitchRulesRequest) error {
	if meta.Rules(in.Rules) != meta.Rules6 || in.StoreMarked || in.Migrated || !identityOf(ctx).admin {
		return nil
	}
	heard, err := s.picture(ctx)
	if err != nil || wire.RulesOf(heard.view) >= meta.Rules6 {
		return err
	}
	return api.StatusError(fmt.Errorf("%w: this program is too old to switch the cell to rules 6; use the ledgerline of the cell's own release", meta.Invalid))
}
