package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "quota [PATH...]",
		Short: "Show and limit what a volume, or a client's name, may hold",
		Long: `Show the files and bytes of the volume that each path is in, and their limits.

A volume is a top-level directory that has been given a quota. All else in a cell is
counted with its root. Each change needs an administrator with uid 0.`,
		GroupID: operatorGroup,
		Args:    cobra.ArbitraryArgs,
	}
	cmd.AddCommand(setQuotaCommand(), recountCommand(), sharesCommand(), longestTermCommand())
	root.AddCommand(reading(cmd, func(in *invocation) error {
		if len(in.args) == 0 {
			return in.showUsage("/")
		}
		return in.eachPath(in.args, in.showUsage)
	}))
}

// usageRecord is an account as --json shows it. A limit of 0 is none.
type usageRecord struct {
	Path string `json:"path"`
	// Volume is the directory that the figures are for.
	Volume    string `json:"volume"`
	Account   uint64 `json:"account"`
	Files     int64  `json:"files"`
	Bytes     int64  `json:"bytes"`
	FileLimit uint64 `json:"file_limit"`
	ByteLimit uint64 `json:"byte_limit"`
	// AwaitsCount says that the figures lack what the volume held before its first quota.
	AwaitsCount bool `json:"awaits_count,omitempty"`
}

func (in *invocation) showUsage(path string) error {
	u, _, err := in.Usage(in.ctx, path)
	if err != nil {
		return err
	}
	volume, err := in.PathOf(in.ctx, u.Account)
	if err != nil {
		return err
	}
	awaitsCount := u.Unmark()
	subject := printable(volume)
	if filepath.Join("/", path) != volume {
		subject = printable(path) + " is counted with " + subject
	}
	text := fmt.Sprintf("%s: %s, %s", subject, figureText(u.Files, u.FileLimit, "files"), figureText(u.Bytes, u.ByteLimit, "bytes"))
	if u.Account == meta.Root {
		text += " (all that is in no volume)"
	}
	if awaitsCount {
		text += " (without what it held before, since its first count has not ended; `ledgerline quota recount` does that)"
	}
	return in.out.record(usageRecord{path, volume, u.Account, u.Files, u.Bytes, u.FileLimit, u.ByteLimit, awaitsCount}, text)
}

func figureText(used int64, limit uint64, unit string) string {
	if client.HasLostCount(used) && limit != 0 {
		return fmt.Sprintf("uncounted %s, which fill the limit of %d", unit, limit)
	}
	if client.HasLostCount(used) {
		return "uncounted " + unit
	}
	if limit == 0 {
		return fmt.Sprintf("%d %s", used, unit)
	}
	return fmt.Sprintf("%d of %d %s", used, limit, unit)
}

func setQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set DIRECTORY",
		Short: "Limit the files and bytes of a top-level directory",
		Long: `Limit the files and bytes of a top-level directory. A limit that is not given stays
as it is, and 0 is none. The first quota makes the directory a volume, for good: nothing
can then be renamed or linked across its edge. What it holds by then is counted as by "recount".`,
		Example: "  ledgerline quota set /scans --files 1000000 --bytes 20T",
		Args:    cobra.ExactArgs(1),
	}
	var files, bytes input.Bytes
	cmd.Flags().Var(&files, "files", "the greatest `number` of entries of any kind")
	cmd.Flags().Var(&bytes, "bytes", "the most bytes; 1K and 1KiB are 1,024, and 1KB is 1,000")
	cmd.MarkFlagsOneRequired("files", "bytes")
	return writing(cmd, func(in *invocation) error {
		change := func(limits *meta.Usage) {
			if cmd.Flags().Changed("files") {
				limits.FileLimit = uint64(files)
			}
			if cmd.Flags().Changed("bytes") {
				limits.ByteLimit = uint64(bytes)
			}
		}
		path := in.args[0]
		before, _, err := in.Usage(in.ctx, path)
		if err == nil {
			err = in.setQuota(path, change)
		}
		if errors.Is(err, errChanging) {
			err = afterQuota(path, in.countInCopy(cmd, path))
		} else if err == nil && (client.HasLostCount(before.Files) || client.HasLostCount(before.Bytes)) {
			err = in.addOrphans(cmd, before.Account)
		}
		if err == nil {
			err = in.showUsage(path)
		}
		return about(path, err)
	})
}

func (in *invocation) setQuota(path string, change func(limits *meta.Usage)) error {
	dir, err := in.statToChange(path)
	if err != nil {
		return err
	}
	if dir.Type != meta.TypeDirectory || dir.Parent != meta.Root {
		return fmt.Errorf("%w: only the root and the directories in it can have a quota", meta.Invalid)
	}
	limits, _, err := in.Usage(in.ctx, path)
	if err != nil {
		return err
	}
	isNew := limits.Account != dir.Inode
	if isNew {
		limits = meta.Usage{}
	}
	awaitsCount := limits.Unmark() || isNew && dir.Size > 0
	change(&limits)
	if awaitsCount {
		limits.MarkAwaiting()
	}
	err = in.session.SetQuota(in.ctx, path, limits.FileLimit, limits.ByteLimit)
	if err != nil {
		return err
	}
	// A directory that was empty when its account was made is counted exactly, and a recount could only spoil that.
	if awaitsCount || isNew && !in.isEmptySince(path, dir) || client.HasLostCount(limits.Files) || client.HasLostCount(limits.Bytes) {
		err = in.recount(path)
	}
	return afterQuota(path, err)
}

// afterQuota explains the failure of the count that follows a new quota.
func afterQuota(path string, err error) error {
	// The quota binds, just as one does that is below what the volume holds.
	if errors.Is(err, errUncounted) {
		fmt.Fprintf(os.Stderr, "warning: %s: %v\n", printable(path), err)
		err = nil
	}
	if err != nil {
		return fmt.Errorf("%w (the quota is set, but needs `ledgerline quota recount`)", err)
	}
	return nil
}

func (in *invocation) isEmptySince(path string, before *meta.Attr) bool {
	now, err := in.Stat(in.ctx, path)
	return err == nil && now.Size == 0 && now.Version == before.Version
}

func recountCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recount DIRECTORY",
		Short: "Count a volume's files and bytes afresh",
		Long: `Count a volume's files and bytes afresh, by listing all of it.

Changes that are made meanwhile are counted too. It then copies the cell to $TMPDIR,
as fsck does, to add the removed files that are still open. If writers outrun the listing,
the copy alone gives the count. A count that fails leaves the figures as they were.

A volume that cannot be counted is full until it can: a part of it lies too deep,
or one of its files has a hard link outside it.
The root's count is of all that is in no volume.`,
		Args: cobra.ExactArgs(1),
	}
	return writing(cmd, func(in *invocation) error {
		path := in.args[0]
		before, _, err := in.Usage(in.ctx, path)
		if err == nil {
			err = in.recount(path)
		}
		if errors.Is(err, errChanging) {
			err = in.countInCopy(cmd, path)
		} else if err == nil {
			err = in.addOrphans(cmd, before.Account)
		}
		if err == nil {
			err = in.showUsage(path)
		}
		return about(path, err)
	})
}

func sharesCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:   "shares NAME COUNT",
		Short: "Multiply the sessions, handles, leases and watches that a client's name may have",
		Long: fmt.Sprintf(`Give the name in a client's certificate up to %d shares, in every cell.

A share is %d sessions, %d handles, %d leases, %d remembered replies and %d watches.
A name starts with one, and an administrator always has at least %d.`,
			meta.MaxList, meta.ShareSessions, meta.ShareHandles, meta.ShareLeases, meta.ShareRetries, meta.ShareWatches, meta.AdminShares),
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) error {
		shares, err := strconv.ParseUint(in.args[1], 10, 32)
		if err != nil || shares < 1 || shares > meta.MaxList {
			return fmt.Errorf("%w: the count lies between 1 and %d", meta.Invalid, meta.MaxList)
		}
		err = in.SetShares(in.ctx, in.args[0], uint32(shares))
		if err != nil {
			return err
		}
		return in.out.record(map[string]any{"name": in.args[0], "shares": shares}, "")
	})
}

func longestTermCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:               "longest-term PERIOD",
		Short:             "Set the longest retention that a user may ask for, which starts as 366d",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) error {
		seconds, err := parsePeriod("the term", in.args[0])
		if err != nil {
			return fmt.Errorf("%w: %v", meta.Invalid, err)
		}
		err = in.SetLongestTerm(in.ctx, time.Duration(seconds)*time.Second)
		if err != nil {
			return err
		}
		return in.out.record(map[string]uint64{"longest_term_s": seconds}, "a user may ask for a retention of up to "+periodText(seconds))
	})
}
