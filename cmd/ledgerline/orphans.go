package main

import (
	"cmp"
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
	err = in.survey(cmd, account)
	if err != nil {
		return fmt.Errorf("the count has been set, but may lack the latest writes, and removed files that are still open: %w", err)
	}
	return nil
}

// countInCopy counts an account that writers have kept a walk from counting.
func (in *invocation) countInCopy(cmd *cobra.Command, path string) error {
	usage, _, err := in.Usage(in.ctx, path)
	if err == nil {
		err = in.survey(cmd, usage.Account)
	}
	if err != nil {
		return fmt.Errorf("%w, and its count in a copy of the cell failed: %w", errChanging, err)
	}
	return in.endAwaiting(usage.Account)
}

func (in *invocation) survey(cmd *cobra.Command, account uint64) error {
	o := &backupOptions{rate: 16 << 20}
	return o.withCells(in, func(cells []backup.Live) error {
		job := o.job(cmd, os.TempDir())
		return in.correctAccounts(account, func() ([]backup.Account, error) { return job.Survey(in.ctx, cells[meta.CellOf(account)]) })
	})
}

// maxSurveys is how often the cell is copied. One is enough, unless a figure was wrong.
const maxSurveys = 5

// correctAccounts goes on until a copy shows a volume's figures to be right, and then corrects the root's, which
// keep what a volume held while it was uncounted. The root's are checked again only if it has a limit.
func (in *invocation) correctAccounts(account uint64, survey func() ([]backup.Account, error)) error {
	for range maxSurveys {
		all, err := survey()
		if err != nil {
			return err
		}
		i := slices.IndexFunc(all, func(a backup.Account) bool { return a.Account == account&meta.MaxNumber })
		switch root := all[0]; {
		case i < 0:
			return meta.NotFound
		case all[i].Straddled:
			return cmp.Or(in.declareFull(account, all[i].TrueFiles), fmt.Errorf("%w: one of its files has a link outside it, %w", meta.CrossVolume, errUncounted))
		case all[i].IsMiscounted():
			err = in.correctAccount(account, all[i])
		case !root.IsWrong():
			return nil
		default:
			err = in.correctAccount(account&^meta.MaxNumber|meta.Root, root)
			if root.FileLimit == 0 && root.ByteLimit == 0 {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the volume kept changing")
}

// correctAccount takes from an account's present figures what a count found to be too much. With a lost figure, or under
// rules 8, that undoes any write between two requests. So only another count shows that a limit binds exactly.
func (in *invocation) correctAccount(dir uint64, counted backup.Account) error {
	now, err := in.usageOf(dir)
	if err != nil {
		return err
	}
	request := meta.Request{Op: meta.OpSetUsage, At: dir, Files: counted.TrueFiles, Size: counted.TrueBytes}
	if !slices.ContainsFunc([]int64{now.Files, now.Bytes, counted.Files, counted.Bytes, int64(counted.TrueBytes)}, client.HasLostCount) {
		relative := request
		relative.Flags, relative.Start, relative.Length = meta.Relative, uint64(counted.Files), uint64(counted.Bytes)
		_, err = in.session.Do(in.ctx, &relative)
		if !errors.Is(err, client.ErrOlderRules) {
			return err
		}
	}
	request.Files, request.Size = corrected(now.Files, counted.Files, counted.TrueFiles), corrected(now.Bytes, counted.Bytes, counted.TrueBytes)
	_, err = in.session.Do(in.ctx, &request)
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
