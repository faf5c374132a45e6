package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

//go:embed demo.json
var demoWorkload []byte

var consoleLine = regexp.MustCompile(`console: (\S+)`)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "demo",
		Short: "Compromise an executor under load, and tell what happens",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runDemo(command.Context()) },
	})
}

// demo narrates an ordinary trial. All that it says comes from the cell's status or the checker.
type demo struct {
	*trial
	// seats are those before the fault. The rest say what has been told.
	seats                          []string
	ejections                      int
	compromised, restored, rebuilt bool
}

func runDemo(ctx context.Context) error {
	w, err := workload.Parse(demoWorkload)
	if err != nil {
		return err
	}
	options := &runOptions{scope: scope{scale: 1}, site: site{cells: 1, quiet: true, upArgs: "--executor-memory 512MiB"}}
	d := &demo{trial: newTrial(options, w)}
	d.narrate = d.tell
	fmt.Print("Three executors, written apart, vote on every answer. One of them is about to start lying.\n\n")
	return options.with(ctx, w.Seed, func(s *service) error {
		printed, _ := os.ReadFile(s.Log())
		if found := consoleLine.FindSubmatch(printed); found != nil {
			fmt.Printf("\nWatch it at %s\n\n", found[1])
		}
		err := d.run(ctx, s)
		if err != nil {
			return err
		}
		return d.conclude()
	})
}

// tell prints a line for each second, and what happened in it.
func (d *demo) tell(ctx context.Context, recorder report.Recorder, start time.Time) {
	const delay = 1300 * time.Millisecond // for the second's last answers
	fmt.Printf("\n%5s %9s %9s %7s  %s\n", "time", "answered", "p99", "refused", "seats")
	status := d.service.Status()
	d.seats = seatsOf(status)
	for second := range int(d.workload.Total() / time.Second) {
		if !sleepUntil(ctx, start.Add(time.Duration(second)*time.Second+delay)) {
			return
		}
		p := recorder.Point(second)
		p99 := fmt.Sprintf("%.1f ms", max(p.Read.P99, p.Write.P99))
		if max(p.Read.P99, p.Write.P99) > report.Millis(report.Timeout) {
			p99 = "waiting"
		}
		fmt.Printf("%3d s %9s %9s %7d  %s\n", second, humanize.Comma(p.Answered), p99, p.Refused, strings.Join(seatsOf(status), "  "))
		status = d.service.Status()
		d.tellFault()
		d.tellEjections(status)
	}
}

func seatsOf(status cell.Status) (seats []string) {
	actives := status.With("active")
	slices.SortFunc(actives, func(a, b cell.Node) int { return strings.Compare(a.Variant, b.Variant) })
	for _, n := range actives {
		seats = append(seats, n.ID+" ("+n.Variant+")")
	}
	return seats
}

func (d *demo) tellFault() {
	if incidents := d.service.Account().Incidents; !d.compromised && len(incidents) > 0 {
		d.compromised = true
		headline("%s is compromised, and begins to lie.", incidents[0].Fault.Node)
	}
}

func (d *demo) tellEjections(status cell.Status) {
	if len(status.Ejections) == 0 {
		return
	}
	for _, e := range status.Ejections[d.ejections:] {
		headline("%s (%s) is ejected as %s: %s.", e.Node, e.Variant, e.Reason, e.Detail)
	}
	d.ejections = len(status.Ejections)
	first := status.Ejections[0]
	if !d.restored && first.RestoredMS != nil {
		d.restored = true
		successors := slices.DeleteFunc(seatsOf(status), func(seat string) bool { return slices.Contains(d.seats, seat) })
		headline("%s takes the seat. Three vote again, %d ms after the ejection.", strings.Join(successors, ", "), *first.RestoredMS)
	}
	if n := status.Node(first.Node); !d.rebuilt && n.Role == "standby" && n.Incarnation > 1 {
		d.rebuilt = true
		headline("%s has been wiped, given a new key and rebuilt from the other two variants. It is a standby.", n.ID)
	}
}

func headline(format string, args ...any) { fmt.Printf("  >>> "+format+"\n", args...) }

// conclude fails unless the story came true.
func (d *demo) conclude() error {
	r := d.report
	fmt.Printf("\nClients sent %.0f requests a second throughout. %d were refused, and %d had an unknown outcome.\n", r.OfferedPerS, r.Refused, r.Unknown)
	fmt.Printf("%s replies were checked, and %d promises were broken.\n", humanize.Comma(int64(r.Checked)), len(r.Violations))
	fmt.Printf("From the first lie to three-way voting took %.0f ms. %d healthy executors were ejected.\n", r.RestoreMillis, r.FalseEjections)
	lied := func(e client.Ejection) bool { return e.Reason == "wrong" }
	switch {
	case len(r.Violations) > 0:
		return fmt.Errorf("a promise was broken: %s", r.Violations[0])
	case !slices.ContainsFunc(d.service.Status().Ejections, lied):
		return errors.New("the liar was not caught")
	}
	return nil
}
