package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

// clearDefaults is the command that an operator is told to run for a default retention that is left.
const clearDefaults = "`ledgerline retain -r --default 0 --mode none PATH`"

func init() {
	cmd := &cobra.Command{
		Use:   "retain PATH...",
		Short: "Lock files against change until a date",
		Long: `Lock files against change, renaming and removal until a date.

An administrator with uid 0 can --override governance mode. Nobody can ever
shorten compliance mode. --mode none clears a retention. To have a directory's
new files locked as they arrive, see "ledgerline vault".

A retention on a directory would lock only the directory itself, so one that has files
is refused. With -r it is put on all that is beneath the directory now, and with
--directory-only the files stay free. A lock also keeps the directories above each of a
file's links from being renamed. --repeat sees to that again, for every retention and
hold at and beneath a path, such as a directory that was moved with --override.
A user may ask for at most 366 days, until "ledgerline quota longest-term" changes that.

--default 0 --mode none clears a default retention that an earlier release set.`,
		Example: "  ledgerline retain --until 2040-01-01T00:00:00Z --mode compliance /deeds/1871.tiff",
		GroupID: archiveGroup,
		Args:    cobra.MinimumNArgs(1),
	}
	mode := cmd.Flags().String("mode", "governance", "governance, compliance or none")
	until := cmd.Flags().String("until", "", "the end of the retention, as an `RFC3339` time, or a day for its start in UTC")
	period := cmd.Flags().String("default", "", "with the `PERIOD` 0 and --mode none, clear a default retention")
	repeat := cmd.Flags().Bool("repeat", false, "repeat the locks that are there, so that they protect their paths")
	cmd.MarkFlagsMutuallyExclusive("until", "default", "repeat")
	cmd.MarkFlagsMutuallyExclusive("mode", "repeat")
	_ = cmd.RegisterFlagCompletionFunc("mode", completeRetainMode)
	override := overrideFlag(cmd)
	protect := protectFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		if *repeat {
			return protect(in, in.args, meta.Request{Op: meta.OpPin})
		}
		request, err := parseRetention(*mode, *until, *period)
		if err != nil {
			return fmt.Errorf("%w: %v", meta.Invalid, err)
		}
		request.Flags |= override()
		return protect(in, in.args, request)
	}))
}

var completeRetainMode = cobra.FixedCompletions([]string{"governance", "compliance", "none"}, cobra.ShellCompDirectiveNoFileComp)

func retainModeName(mode meta.RetainMode) string {
	return cmp.Or(archive.RetainModeNames[mode], "none")
}

func parseRetainMode(name string) (meta.RetainMode, error) {
	for mode := range meta.Compliance + 1 {
		if retainModeName(mode) == name {
			return mode, nil
		}
	}
	return 0, errors.New("--mode is governance, compliance or none")
}

func parseRetention(mode, until, period string) (r meta.Request, err error) {
	r.Op = meta.OpRetain
	r.RetainMode, err = parseRetainMode(mode)
	if err != nil {
		return r, err
	}
	switch {
	case period != "" && r.RetainMode != 0:
		err = errors.New("a default retention can no longer be set; `ledgerline vault create` makes a directory that locks its new files")
	case period != "":
		r.Flags = meta.Default
		r.Period, err = parsePeriod("--default", period)
	case until != "":
		r.Until, err = parseUntil(until)
	case r.RetainMode != 0:
		err = errors.New("a retention needs --until")
	}
	return r, err
}

func parseUntil(text string) (int64, error) {
	until, err := input.Date(text)
	if err != nil {
		return 0, fmt.Errorf("--until: %w", err)
	}
	if !until.After(time.Now()) {
		return 0, fmt.Errorf("--until %s lies in the past, and would lock nothing", until.Format(time.RFC3339))
	}
	nanos, err := client.WallTime(until)
	if err != nil {
		return 0, errors.New("--until must lie before the year 2262")
	}
	return nanos, nil
}

// parsePeriod names what it was reading in its error.
func parsePeriod(what, text string) (seconds uint64, err error) {
	var period input.Period
	err = period.Set(text)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", what, err)
	}
	seconds = uint64(math.Ceil(time.Duration(period).Seconds()))
	if seconds > meta.MaxPeriodSeconds {
		return 0, fmt.Errorf("%s is at most a century", what)
	}
	return seconds, nil
}

// periodText undoes parsePeriod.
func periodText(seconds uint64) string {
	return input.Period(time.Duration(seconds) * time.Second).String()
}
