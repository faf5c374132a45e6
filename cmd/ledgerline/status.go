package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/tools/health"
)

const (
	// shownEjections is how many of the latest fit in a glance, and shownFindings how many bad files. --json has more.
	shownEjections = 5
	shownFindings  = 5
)

func init() {
	root.AddCommand(reading(&cobra.Command{
		Use:               "status",
		Short:             "Show who is voting, the pool, alarms and ejections",
		Long:              "Show who is voting, the pool, alarms and the latest ejections.\n--json adds each node's folder and each ejection's evidence.",
		GroupID:           operatorGroup,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) error {
		status, extras, err := health.Read(in.ctx, in.Client)
		if err != nil {
			return err
		}
		cells := health.Judge(status, extras)
		trash := slices.DeleteFunc(extras.Trash, func(sum archive.TrashSum) bool { return sum.Records == 0 })
		var parts []string
		for _, cell := range cells {
			parts = append(parts, describeCell(cell))
		}
		for _, f := range extras.Contents {
			parts = append(parts, "contents of "+describeFixity(f, 1, shownFindings))
		}
		for _, sum := range trash {
			parts = append(parts, describeTrash(sum))
		}
		return in.out.record(struct {
			Cells    []health.Cell      `json:"cells"`
			Contents []archive.Fixity   `json:"contents,omitempty"`
			Verified *health.Verified   `json:"verified,omitempty"`
			Trash    []archive.TrashSum `json:"trash,omitempty"`
		}{cells, extras.Contents, extras.Verified(), trash}, strings.Join(parts, "\n\n"))
	}))
}

func describeCell(cell health.Cell) string {
	if cell.Error != "" {
		return cell.Name + ": UNREACHABLE: " + cell.Error
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", cell.Name, headlineOf(cell))
	for _, alarm := range slices.Concat(cell.Alarms, cell.Notices) {
		fmt.Fprintf(&text, "  ! %s\n", alarm)
	}
	for _, u := range cell.Unchecked {
		fmt.Fprintf(&text, "  unchecked: rounds %d to %d, until %s, rest on two seats alone\n", u.FirstRound, u.LastRound, u.Ended.Format(time.RFC3339))
	}
	counters := cell.Counters
	fmt.Fprintf(&text, "  epoch %d, round %s, checkpoint %s; %s reads, %s writes, %s expiries; %d%% of capacity in use\n",
		cell.Epoch, commas(cell.Round), commas(cell.Checkpoint),
		commas(counters.Reads), commas(counters.Writes), commas(counters.Decisions-counters.Voided), cell.LoadPercent)
	if cell.Rules != 0 {
		fmt.Fprintf(&text, "  %s\n", describeVersions(cell.CellStatus))
	}
	if log := cell.AuditLog; log != nil {
		fmt.Fprintf(&text, "  audit log: %d s behind, with %s of at most %s pages to archive\n", log.LagSeconds, commas(log.Pages), commas(log.Limit))
	}
	if len(cell.Unhardened) > 0 {
		fmt.Fprintf(&text, "  further hardening not in use: %s\n", strings.Join(cell.Unhardened, ", "))
	}
	text.WriteString("\n")
	describeNodes(&text, cell.CellStatus)
	describeEjections(&text, cell.Ejections[max(len(cell.Ejections)-shownEjections, 0):])
	var lines []string
	for line := range strings.Lines(text.String()) {
		lines = append(lines, strings.TrimRight(line, " \n"))
	}
	return strings.Join(lines, "\n")
}

func commas(n uint64) string { return humanize.Comma(int64(n)) }

func headlineOf(cell health.Cell) string {
	verdict := string(cell.Verdict)
	if cell.Verdict != health.Healthy {
		verdict = strings.ToUpper(verdict)
	}
	standbys := 0
	for _, n := range cell.Nodes {
		if n.Role == "standby" {
			standbys++
		}
	}
	return fmt.Sprintf("%s, %d of 3 seats voting, %d standing by", verdict, cell.Voting, standbys)
}

func describeNodes(w io.Writer, cell client.CellStatus) {
	kinds := []string{"executor", "monitor", "gateway"}
	roles := []string{"active", "standby", "rebuilding", "leader", "follower", "serving", "down"}
	nodes := slices.SortedStableFunc(slices.Values(cell.Nodes), func(a, b client.Node) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), slices.Index(roles, a.Role)-slices.Index(roles, b.Role))
	})
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "  NODE\tKIND\tROLE\tVARIANT\tPID\t")
	for _, n := range nodes {
		pid := ""
		if n.PID != 0 {
			pid = fmt.Sprint(n.PID)
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\t%s\n", n.ID, n.Kind, roleOf(n), n.Variant, pid, progressOf(n, cell.Checkpoint))
	}
}

// roleOf does not say "rebuilding" of a store that has lost nothing.
func roleOf(n client.Node) string {
	if n.Role == "rebuilding" {
		return cmp.Or(n.Store, n.Role)
	}
	return n.Role
}

func progressOf(n client.Node, certified uint64) string {
	switch r := n.Resync; {
	case n.Opening != nil && n.Opening.ToReplay > 0:
		return fmt.Sprintf("opening for %d s, %d of %d checkpoints replayed", n.Opening.Seconds, n.Opening.Replayed, n.Opening.ToReplay)
	case n.Opening != nil:
		return fmt.Sprintf("opening for %d s", n.Opening.Seconds)
	case r != nil && r.SecondsLeft == 0:
		return fmt.Sprintf("%.0f%% (%s)", 100*r.Share, humanize.Bytes(r.Bytes))
	case r != nil:
		return fmt.Sprintf("%.0f%% (%s), %s left", 100*r.Share, humanize.Bytes(r.Bytes), time.Duration(r.SecondsLeft)*time.Second)
	case n.Owes != "":
		return fmt.Sprintf("lag %d ms, owes %s", n.LagMS, n.Owes)
	case n.Challenges != 0:
		return fmt.Sprintf("challenges seat %d", n.Challenges)
	case n.Flushing:
		return "not yet durable"
	case n.Role == "active":
		return fmt.Sprintf("lag %d ms", n.LagMS)
	case (n.Role == "standby" || n.Store == "lagging") && n.Checkpoint+1 < certified:
		return fmt.Sprintf("%d checkpoints behind", certified-n.Checkpoint)
	}
	return ""
}

func describeEjections(w io.Writer, ejections []client.Ejection) {
	if len(ejections) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\n  EJECTED\tNODE\tVARIANT\tREASON\tRESTORED\t")
	for _, e := range ejections {
		restored := ""
		if e.RestoredMS != nil {
			restored = fmt.Sprintf("in %d ms", *e.RestoredMS)
		} else if e.WasSeated {
			restored = "not yet"
		}
		detail := e.Detail
		if len(e.Evidence) > 0 {
			detail += fmt.Sprintf(" (evidence: %d statements)", len(e.Evidence))
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\t%s\n", e.At.Format(time.RFC3339), e.Node, e.Variant, e.Reason, restored, detail)
	}
}
