package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/input"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "history PATH",
		Short: "Show who made, opened, changed or removed a file, from the audit log",
		Long: `Show the life of whatever has had a path, oldest first, through renames and after its removal.
It needs "ledgerline audit start", and an administrator with uid 0.

A directory's history has the making, moving and removal of its entries, and the root's has operators' acts.
A line whose operation is "gap" says that events may be missing there. No filter hides one.`,
		Example: "  ledgerline history /deeds/1962.txt\n  ledgerline history -r /deeds --user ada --since 2027-01-01 --csv",
		GroupID: archiveGroup,
		Args:    cobra.ExactArgs(1),
	}
	var query audit.Query
	flags := cmd.Flags()
	flags.BoolVarP(&query.Beneath, "recursive", "r", false, "add every event beneath the path; this reads the whole log")
	flags.StringVar(&query.User, "user", "", "only the events of the certificates with this `NAME`")
	since := flags.String("since", "", "only those from a `TIME` on, as 2027-01-31 or in RFC 3339")
	until := flags.String("until", "", "only those before a `TIME`")
	asCSV := flags.Bool("csv", false, "print CSV, with a line of headings")
	openLog := auditLogFlag(cmd)
	root.AddCommand(reading(cmd, func(in *invocation) (err error) {
		query.Path = in.args[0]
		query.Since, err = dateOrZero("--since", *since)
		if err == nil {
			query.Until, err = dateOrZero("--until", *until)
		}
		if err != nil {
			return err
		}
		log, err := openLog(in)
		if err != nil {
			return err
		}
		show := func(r *audit.Record) error { return in.out.record(r, describeRecord(r)) }
		if *asCSV {
			table := csv.NewWriter(in.out)
			defer table.Flush()
			_ = table.Write(recordHeadings) // the printer reports a failure
			show = func(r *audit.Record) error { return table.Write(rowOf(r)) }
		}
		return about(query.Path, log.History(in.ctx, query, show))
	}))
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
}

func dateOrZero(flag, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	date, err := input.Date(text)
	if err != nil {
		return date, fmt.Errorf("%w: %s: %v", meta.Invalid, flag, err)
	}
	return date, nil
}

func describeRecord(r *audit.Record) string {
	const shownDigits = 12
	when := r.Time.Format("2006-01-02T15:04:05.000Z")
	if r.Op == audit.OpGap {
		return fmt.Sprintf("%s  GAP: %s", when, r.Detail)
	}
	words := []string{when, fmt.Sprintf("%-12s", printable(cmp.Or(r.User, "-"))), fmt.Sprintf("%-9s", r.Op)}
	add := func(holds bool, format string, args ...any) {
		if holds {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	add(r.From != "", "%s  ->", printable(r.From))
	add(true, "%s", printable(r.Path))
	add(r.Refused, "REFUSED: %s", r.Error)
	add(r.Detail != "", "(%s)", printable(r.Detail))
	if a := r.Attributes; a != nil {
		add(slices.Contains([]string{"create", "mkdir", "mknod", "setattr", "inventory"}, r.Op), "%s %d:%d", a.Mode, a.Owner, a.Group)
		add(r.FormerDigest != "", "%.*s  ->", shownDigits, r.FormerDigest)
		add(r.Digest+r.Contents != "", "%.*s, %s bytes", shownDigits, r.Digest+r.Contents, commas(a.Size))
	}
	return strings.Join(words, "  ")
}

var recordHeadings = strings.Fields("time user uid op path from refused error detail inode digest former_digest contents type mode owner group size retain_mode retain_until")

func rowOf(r *audit.Record) []string {
	row := []string{
		r.Time.Format(time.RFC3339Nano), asText(r.User), fmt.Sprint(r.UID), r.Op, r.Path, r.From, strconv.FormatBool(r.Refused), r.Error, asText(r.Detail),
		fmt.Sprint(r.Inode), r.Digest, r.FormerDigest, r.Contents,
	}
	if a := r.Attributes; a != nil {
		row = append(row, a.Type, a.Mode, fmt.Sprint(a.Owner), fmt.Sprint(a.Group), fmt.Sprint(a.Size), a.RetainMode)
		if !a.RetainUntil.IsZero() {
			row = append(row, a.RetainUntil.Format(time.RFC3339Nano))
		}
	}
	return append(row, make([]string, len(recordHeadings)-len(row))...)
}

// asText keeps a spreadsheet from taking what a user has chosen, such as an xattr's name, for a formula.
func asText(field string) string {
	if field != "" && strings.ContainsRune("=+-@\t\r", rune(field[0])) {
		return "'" + field
	}
	return field
}
