package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

// addOrphans follows a count, which no listing can tell of the removed files that are still open. Closing one would then give
// the volume its room a second time. Only a copy of the cell shows them. A count that confirms the bytes proves nothing, since an earlier one may have set those.
func (in *invocation) addOrphans(cmd *cobra.Command, account uint64) error {
	now, err := in.usageOf(account)
	if err != nil || hasLostCount(now.Bytes) {
		return err
	}
	o := &backupOptions{rate: 16 << 20}
	err = o.withCells(in, func(cells []backup.Live) error {
		return in.correctBytes(o.job(cmd, os.TempDir()), cells[meta.CellOf(account)], account)
	})
	if err != nil {
		return fmt.Errorf("the count has been set, but may lack removed files that are still open: %w", err)
	}
	return nil
}

// correctBytes undoes any write between its two requests, so it goes on until a copy shows the figure to be right.
func (in *invocation) correctBytes(job backup.Job, cell backup.Live, account uint64) error {
	for range maxSurveys {
		wrong, err := job.Survey(in.ctx, cell, utc(0), func(backup.Lock) {})
		i := slices.IndexFunc(wrong, func(a backup.Account) bool {
			return a.Account == account&meta.MaxNumber && uint64(a.Bytes) != a.TrueBytes
		})
		if err != nil || i < 0 {
			return err
		}
		now, err := in.usageOf(account)
		if err != nil {
			return err
		}
		bytes := corrected(now.Bytes, wrong[i].Bytes, wrong[i].TrueBytes)
		_, err = in.session.Do(in.ctx, &meta.Request{Op: meta.OpSetUsage, At: account, Files: uint64(now.Files), Size: bytes})
		if err != nil {
			return err
		}
	}
	return errors.New("the volume kept changing")
}

func (in *invocation) usageOf(dir uint64) (meta.Usage, error) {
	reply, err := in.Do(in.ctx, &meta.Request{Op: meta.OpUsage, At: dir})
	if err != nil {
		return meta.Usage{}, err
	}
	return reply.Usage, nil
}
