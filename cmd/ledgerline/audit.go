package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

// leastAuditLimit leaves room for the archiver's own events, which wait in the cell for others.
const leastAuditLimit = 1000

func init() {
	cmd := family(&cobra.Command{Use: "audit", Short: "Keep a locked log of who changed or opened each file, for `history`", GroupID: archiveGroup})
	cmd.AddCommand(startAuditCommand(), stopAuditCommand(), verifyAuditCommand(), archiverCommand())
	root.AddCommand(cmd)
}

func startAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start",
		Short: "Have every cell record changes, opens and refusals",
		Long: `Have every cell record changes, opens and refusals. It needs an administrator with uid 0.

An archiver locks the events away in the compliance vault ` + audit.Top + `/log. "ledgerline up" runs one, and a
deployment needs "ledgerline audit archiver". Without one a cell refuses users' writes once it holds --limit pages.
While opens are recorded, users' clients of 0.7.0 and earlier are refused.
Run it again to change --limit or --no-opens, and it keeps the other. --no-opens=false records opens again.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	keep := cmd.Flags().String("keep", "10y", "the `PERIOD` for which nobody can remove events; the first start sets it for good")
	limit := cmd.Flags().Uint64("limit", audit.DefaultLimit, "the `PAGES`, of up to 8 KiB, that a cell may hold unarchived")
	// This gains two writes for each file that `get` reads, and keeps users' clients of 0.7.0 working. It is off because the log
	// then cannot say who read a record. Turn it on until those clients are upgraded (journal/the-audit-log.md).
	noOpens := cmd.Flags().Bool("no-opens", false, "record changes only")
	openStore := storeFlag(cmd)
	return writing(cmd, func(in *invocation) error {
		seconds, err := parsePeriod("--keep", *keep)
		if err != nil || seconds == 0 || *limit < leastAuditLimit || *limit > meta.MaxAuditLimit {
			return fmt.Errorf("%w: --keep is a period of up to a century, and --limit from %d to %d", meta.Invalid, leastAuditLimit, uint64(meta.MaxAuditLimit))
		}
		_, err = openStore(in.ctx, in.Client) // without one nothing could be archived
		if err != nil {
			return err
		}
		settings, err := audit.Current(in.ctx, in.Client)
		if err != nil {
			return err
		}
		settings.Keep = time.Duration(seconds) * time.Second
		if cmd.Flags().Changed("limit") {
			settings.Limit = *limit
		}
		if *noOpens {
			settings.Mode = meta.AuditChanges
		} else if cmd.Flags().Changed("no-opens") {
			settings.Mode = meta.AuditOpens
		}
		if settings.Mode == meta.AuditOpens {
			fmt.Fprintln(cmd.ErrOrStderr(), "note: while opens are recorded, users' clients of 0.7.0 and earlier are refused; --no-opens lets them work")
		}
		vault, err := audit.Start(in.ctx, in.Client, in.session, settings)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("keep") && vault.PeriodSeconds != seconds {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: --keep has no effect, since the first start has set the period")
		}
		what := audit.ModeNames[settings.Mode]
		return in.out.record(map[string]any{"records": what, "limit": settings.Limit, "period_s": vault.PeriodSeconds},
			fmt.Sprintf("the audit log records %s, and keeps them for %s in %s", what, periodText(vault.PeriodSeconds), audit.Top))
	})
}

func stopAuditCommand() *cobra.Command {
	return reading(&cobra.Command{
		Use:               "stop",
		Short:             "Have every cell record nothing more; every history will show the gap",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) error {
		err := audit.Stop(in.ctx, in.Client)
		if err != nil {
			return err
		}
		return in.out.record(map[string]any{"records": audit.ModeNames[meta.AuditOff]}, "the audit log is stopped; what it has recorded stays")
	})
}

// auditLogFlag adds --store, and returns the way to a log that is only read.
func auditLogFlag(cmd *cobra.Command) func(*invocation) (*audit.Log, error) {
	address := storeAddressFlag(cmd)
	return func(in *invocation) (*audit.Log, error) {
		_, err := audit.States(in.ctx, in.Client)
		if err != nil {
			return nil, err
		}
		store, err := blob.OpenReadOnly(in.ctx, in.Client, address())
		return &audit.Log{Client: in.Client, Store: store}, err
	}
}

func verifyAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Read the whole log, and name each segment that was removed, reordered or altered",
		Long: `Read the whole log, and name each segment that was removed, reordered or altered.

It prints each cell's head, which stands for all its events so far. Keep those outside the archive.
Given back with --head, they show that nobody has rewritten the log since, even with the whole cluster in hand.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	heads := cmd.Flags().StringSlice("head", nil, "a `HEAD` that an earlier run printed, and that the log must still have")
	openLog := auditLogFlag(cmd)
	return reading(cmd, func(in *invocation) error {
		log, err := openLog(in)
		if err != nil {
			return err
		}
		findings := 0
		summaries, err := log.Verify(in.ctx, *heads, func(f audit.Finding) {
			findings++
			_ = in.out.record(f, printable(f.Path)+": "+f.Problem) // Flush reports a failure
		})
		for _, s := range summaries {
			_ = in.out.record(s, describeChain(s))
		}
		if err == nil && findings > 0 {
			return fmt.Errorf("the audit log is not intact; findings: %d", findings)
		}
		return err
	})
}

func describeChain(s audit.Summary) string {
	line := fmt.Sprintf("%s: %s segments, %s events", s.Chain, commas(s.Segments), commas(s.Events))
	if s.Head != "" {
		line += ", head " + s.Head
	}
	return strings.Join(append([]string{line}, s.Gaps...), "\n  gap at ")
}

func archiverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archiver",
		Short: "Copy the cells' events into the log's vault, until stopped",
		Long: `Copy the cells' events into the log's vault, and index them, until SIGINT or SIGTERM.

Run one on each of two machines, with an administrator's configuration. One works, and the other takes over
within seconds if that dies. The package's unit is ledgerline-audit.service. "ledgerline up" runs one by itself.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	address := storeAddressFlag(cmd)
	wait := durationFlag(cmd, "wait", audit.DefaultWait, "how long an event waits for others to share its segment")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, _, err := loadConfig()
		if err != nil {
			return err
		}
		if *wait < 100*time.Millisecond || *wait > time.Minute {
			return fmt.Errorf("%w: --wait is from 100ms to 1m", meta.Invalid)
		}
		runArchiver(cmd.Context(), audit.Archiver{Config: config, StoreAddress: address(), Wait: *wait}, cmd.ErrOrStderr())
		return nil
	}
	return cmd
}

func runArchiver(ctx context.Context, a audit.Archiver, warnings io.Writer) {
	a.Warn = func(err error) { fmt.Fprintln(warnings, "warning: the audit log's archiver:", err) }
	a.Run(ctx)
}

// startLocalArchiver runs one beside the cluster of `up`.
func startLocalArchiver(cmd *cobra.Command, configPath string) error {
	config, err := client.LoadConfig(configPath)
	if err == nil {
		go runArchiver(cmd.Context(), audit.Archiver{Config: config, Wait: audit.DefaultWait}, cmd.ErrOrStderr())
	}
	return err
}
