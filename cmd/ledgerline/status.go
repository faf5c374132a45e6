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
	"ledgerline/internal/daemon/confine"
)

const (
	// shownEjections is how many of the latest fit in a glance, and shownFindings how many bad files. --json has more.
	shownEjections = 5
	shownFindings  = 5
	contentsTime   = 2 * time.Second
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
		status, err := in.Status(in.ctx)
		if err != nil {
			return err
		}
		summed := make(chan []archive.TrashSum, 1)
		go func() { summed <- trashOf(in, status) }()
		contents, doubt := contentsOf(in, status)
		trash := <-summed
		archive.AddAlarm(status, contents)
		archive.AddDoubt(status, doubt)
		archive.AddPeriodAlarms(status, trash)
		trash = slices.DeleteFunc(trash, func(sum archive.TrashSum) bool { return sum.Records == 0 })
		var cells []string
		for _, cell := range status.Cells {
			cells = append(cells, describeCell(cell))
		}
		for _, f := range contents {
			cells = append(cells, "contents of "+describeFixity(f, 1, shownFindings))
		}
		for _, sum := range trash {
			cells = append(cells, describeTrash(sum))
		}
		return in.out.record(struct {
			*client.Status
			Contents []archive.Fixity   `json:"contents,omitempty"`
			Trash    []archive.TrashSum `json:"trash,omitempty"`
		}{status, contents, trash}, strings.Join(cells, "\n\n"))
	}))
}

// contentsOf returns the results of verify. They take a voted read, which must not hold up the status of a cell in trouble.
func contentsOf(in *invocation, status *client.Status) (contents []archive.Fixity, doubt error) {
	first := status.Cells[0]
	if in.User().UID != 0 || first.Voting < 2 || first.NotAnswering {
		return nil, nil
	}
	return archive.Survey(in.ctx, in.Client)
}

func describeCell(cell client.CellStatus) string {
	if cell.Error != "" {
		return cell.Name + ": UNREACHABLE: " + cell.Error
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", cell.Name, verdictOn(cell))
	for _, alarm := range alarmsOf(cell) {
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
		fmt.Fprintf(&text, "  %s\n", describeVersions(cell))
	}
	if _, further := missingConfinement(cell); len(further) > 0 {
		fmt.Fprintf(&text, "  further hardening not in use: %s\n", strings.Join(further, ", "))
	}
	text.WriteString("\n")
	describeNodes(&text, cell)
	describeEjections(&text, cell.Ejections[max(len(cell.Ejections)-shownEjections, 0):])
	var lines []string
	for line := range strings.Lines(text.String()) {
		lines = append(lines, strings.TrimRight(line, " \n"))
	}
	return strings.Join(lines, "\n")
}

func commas(n uint64) string { return humanize.Comma(int64(n)) }

func verdictOn(cell client.CellStatus) string {
	flushing := slices.ContainsFunc(cell.Nodes, func(n client.Node) bool { return n.Flushing })
	roles := map[string]int{}
	for _, n := range cell.Nodes {
		roles[n.Role]++
	}
	verdict := "healthy"
	switch {
	case cell.Voting < 2:
		verdict = "NO MAJORITY"
	case cell.NotAnswering:
		verdict = "NOT ANSWERING"
	case cell.Voting < 3 || len(cell.Alarms) > 0 || flushing || roles["down"]+roles["rebuilding"] > 0:
		verdict = "DEGRADED"
	}
	return fmt.Sprintf("%s, %d of 3 seats voting, %d standing by", verdict, cell.Voting, roles["standby"])
}

func alarmsOf(cell client.CellStatus) []string {
	alarms := slices.Clone(cell.Alarms)
	if cell.Quarantined != "" {
		alarms = append(alarms, cell.Quarantined+" is in quarantine; `ledgerline pardon` clears it")
	}
	if cell.Trusted != "" {
		alarms = append(alarms, "the copy of "+cell.Trusted+" is trusted on its own")
	}
	for _, n := range cell.Nodes {
		if n.SetAside != "" {
			alarms = append(alarms, "the old store of "+n.ID+" is kept in "+n.SetAside+" until enough other copies are durable")
		}
	}
	if needed, _ := missingConfinement(cell); len(needed) > 0 {
		alarms = append(alarms, "confinement that could not be applied: "+strings.Join(needed, ", "))
	}
	return alarms
}

func missingConfinement(cell client.CellStatus) (needed, further []string) {
	var missing []string
	for _, n := range cell.Nodes {
		missing = append(missing, n.Unconfined...)
	}
	return confine.Classify(missing)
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
