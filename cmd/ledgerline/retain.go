package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "retain PATH...",
		Short: "Lock files against change until a date",
		Long: `Lock files against change, renaming and removal until a date.

An administrator can --override governance mode. Compliance mode can only be
extended, by anyone, ever. With --default, a directory's new files are locked for
that long from when they first have contents. --mode none clears either.

A retention on a directory locks only the directory itself. With -r it is put on all
that is beneath the directory now, and with -r --default on every directory there.`,
		Example: "  ledgerline retain --until 2040-01-01T00:00:00Z --mode compliance /deeds/1871.tiff\n" +
			"  ledgerline retain --default 3650d --mode governance /deeds",
		GroupID: archiveGroup,
		Args:    cobra.MinimumNArgs(1),
	}
	mode := cmd.Flags().String("mode", "governance", "governance, compliance or none")
	cmd.RegisterFlagCompletionFunc("mode", cobra.FixedCompletions([]string{"governance", "compliance", "none"}, cobra.ShellCompDirectiveNoFileComp))
	until := cmd.Flags().String("until", "", "the end of the retention, as an `RFC3339` time")
	period := cmd.Flags().String("default", "", "the `PERIOD` that a directory's new files inherit, such as 30d or 12h")
	cmd.MarkFlagsMutuallyExclusive("until", "default")
	_ = cmd.RegisterFlagCompletionFunc("mode", cobra.FixedCompletions([]string{"governance", "compliance", "none"}, cobra.ShellCompDirectiveNoFileComp))
	override := overrideFlag(cmd)
	protect := protectFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		request, err := parseRetention(*mode, *until, *period)
		if err != nil {
			return fmt.Errorf("%w: %v", meta.Invalid, err)
		}
		request.Flags |= override()
		return protect(in, in.args, request)
	}))
}

func parseRetention(mode, until, period string) (r meta.Request, err error) {
	r.Op = meta.OpRetain
	for known, name := range retainModeNames {
		if name == mode {
			r.RetainMode = known
		}
	}
	switch {
	case r.RetainMode == 0 && mode != "none":
		return r, errors.New("--mode is governance, compliance or none")
	case period != "":
		r.Flags = meta.Default
		r.Period, err = parsePeriod(period)
	case until != "":
		r.Until, err = parseUntil(until)
	case r.RetainMode != 0:
		err = errors.New("a retention needs --until or --default")
	}
	return r, err
}

func parseUntil(text string) (int64, error) {
	until, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, errors.New("--until is a time such as 2040-01-01T00:00:00Z")
	}
	nanos, err := client.WallTime(until)
	if err != nil {
		return 0, errors.New("--until lies before the year 2262")
	}
	return nanos, nil
}

func parsePeriod(text string) (seconds uint64, err error) {
	if number, ok := strings.CutSuffix(text, "d"); ok {
		if days, err := strconv.ParseUint(number, 10, 32); err == nil {
			return days * 24 * 3600, nil
		}
	}
	period, err := time.ParseDuration(text)
	if err != nil || period < 0 {
		return 0, errors.New("--default is a period such as 30d or 12h, or 0 with --mode none")
	}
	return uint64(math.Ceil(period.Seconds())), nil
}
