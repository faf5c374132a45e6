package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

// addOrphans follows a count, which no listing can tell of the removed files that are still open. Closing one would then give
// the volume its room a second time. Only a copy of the cell shows them. A count that confirms the bytes proves nothing, since an earlier one may have set those.
func (in *invocation) addOrphans(cmd *cobra.Command, account uint64) error {
	now, err := in.usageOf(account)
	if err != nil || client.HasLostCount(now.Bytes) {
		return err
	}
	o := &backupOptions{rate: 16 << 20}
	err = o.withCells(in, func(cells []backup.Live) error {
		return in.correctAccounts(o.job(cmd, os.TempDir()), cells[meta.CellOf(account)], account)
	})
	if err != nil {
		return fmt.Errorf("the count has been set, but may lack the latest writes, and removed files that are still open: %w", err)
	}
	return nil
}

// maxSurveys is how often the cell is copied. One is enough, unless a figure was wrong.
const maxSurveys = 5

// correctAccounts goes on until a copy shows a volume's figures to be right, and then corrects the root's, which
// keep what a volume held while it was uncounted. The root's are checked again only if it has a limit.
func (in *invocation) correctAccounts(job backup.Job, cell backup.Live, account uint64) error {
	for range maxSurveys {
		wrong, err := job.Survey(in.ctx, cell)
		i := slices.IndexFunc(wrong, func(a backup.Account) bool { return a.Account == account&meta.MaxNumber })
		isLast := false
		if i < 0 {
			i = slices.IndexFunc(wrong, func(a backup.Account) bool { return a.Account == meta.Root })
			isLast = i >= 0 && wrong[i].FileLimit == 0 && wrong[i].ByteLimit == 0
		}
		if err != nil || i < 0 {
			return err
		}
		err = correctAccount(in.ctx, in.session.Bulk().Do, account&^meta.MaxNumber|wrong[i].Account, wrong[i])
		if err != nil || isLast {
			return err
		}
	}
	return errors.New("the volume kept changing")
}

// correctAccount takes from an account's present figures what a survey found to be too much.
// That undoes any write between its two requests, so only another survey shows that a limit binds exactly.
func correctAccount(ctx context.Context, do func(context.Context, *meta.Request) (*meta.Reply, error), dir uint64, wrong backup.Account) error {
	reply, err := do(ctx, &meta.Request{Op: meta.OpUsage, At: dir})
	if err != nil {
		return err
	}
	now := reply.Usage
	_, err = do(ctx, &meta.Request{
		Op: meta.OpSetUsage, At: dir,
		Files: corrected(now.Files, wrong.Files, wrong.TrueFiles), Size: corrected(now.Bytes, wrong.Bytes, wrong.TrueBytes),
	})
	return err
}

func (in *invocation) usageOf(dir uint64) (meta.Usage, error) {
	reply, err := in.Do(in.ctx, &meta.Request{Op: meta.OpUsage, At: dir})
	if err != nil {
		return meta.Usage{}, err
	}
	return reply.Usage, nil
}

// corrected returns the true value of a figure that has moved since it was counted. One that was lost has not moved.
func corrected(now, then int64, counted uint64) uint64 {
	switch {
	case client.HasLostCount(now) || client.HasLostCount(then) || counted == meta.Uncounted:
		return counted
	case now >= then:
		return addBytes(counted, uint64(now-then))
	}
	return counted - min(counted, uint64(then-now))
}
