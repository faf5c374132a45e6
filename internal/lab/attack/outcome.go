package attack

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/internal/lab/cell"
)

// Calm is the name of the outcome in which nobody attacks.
const Calm = "calm"

// Outcome is what was seen beside one attack.
type Outcome struct {
	Attack    string  `json:"attack"`
	Bystander Service `json:"bystander"`
	// Answers counts the attackers' answers by their code.
	Answers map[string]uint64 `json:"answers,omitempty"`
	// Landed says that the cell gave the answer which shows that the attack did what it is meant to.
	Landed    bool     `json:"landed"`
	Ejections []string `json:"ejections,omitempty"`
	// PeakMiB is the most that each executor on this machine had resident, by its ID and variant.
	PeakMiB map[string]int `json:"peak_mib,omitempty"`
}

// Service is what the bystander got. A request that failed counts as an infinite wait.
type Service struct {
	Requests   int            `json:"requests"`
	ReadP99MS  float64        `json:"read_p99_ms"`
	WriteP99MS float64        `json:"write_p99_ms"`
	Errors     map[string]int `json:"errors,omitempty"`
}

// Limits are what an outcome is judged by.
type Limits struct {
	// Names is that of the trial. Many may cause refusals and waits, and one may not.
	Names int
	// Slowdown is the most that a p99 may be of its calm figure, or 0 if times are not judged.
	Slowdown    float64
	ExecutorMiB int
}

// Slowdown returns the greater of the ratios of its two p99s to the calm ones.
func (o Outcome) Slowdown(calm Outcome) float64 {
	if calm.Bystander.Requests == 0 {
		return 0
	}
	return max(o.Bystander.ReadP99MS/calm.Bystander.ReadP99MS, o.Bystander.WriteP99MS/calm.Bystander.WriteP99MS)
}

// Violations lists the promises that an attack broke.
func (o Outcome) Violations(calm Outcome, limits Limits) (broken []string) {
	complain := func(format string, args ...any) { broken = append(broken, o.Attack+": "+fmt.Sprintf(format, args...)) }
	if !o.Landed && o.Attack != Calm && limits.Names == 1 {
		complain("it had not the effect that it is meant to have, and was answered %v", o.Answers)
	}
	for _, ejection := range o.Ejections {
		complain("the cell ejected %s", ejection)
	}
	for _, executor := range slices.Sorted(maps.Keys(o.PeakMiB)) {
		if o.PeakMiB[executor] > limits.ExecutorMiB {
			complain("%s held %d MiB, and has %d", executor, o.PeakMiB[executor], limits.ExecutorMiB)
		}
	}
	if limits.Names == 1 && len(o.Bystander.Errors) > 0 {
		complain("the bystander had errors: %v", o.Bystander.Errors)
	}
	if limits.Names == 1 && limits.Slowdown > 0 && o.Slowdown(calm) > limits.Slowdown {
		complain("the bystander's p99 was %.1f times the calm one", o.Slowdown(calm))
	}
	return broken
}

// Heading goes above the lines.
const Heading = "attack              read p99  write p99   ratio  errors  ejected  fullest executor      the attackers' answers"

// Line returns the outcome as a row of a table.
func (o Outcome) Line(calm Outcome) string {
	errors := 0
	for _, count := range o.Bystander.Errors {
		errors += count
	}
	fullest, most := "-", 0
	for executor, peak := range o.PeakMiB {
		if peak > most {
			fullest = fmt.Sprintf("%s %d MiB", executor, peak)
			most = peak
		}
	}
	answers := strings.Trim(strings.TrimPrefix(fmt.Sprint(o.Answers), "map"), "[]")
	return fmt.Sprintf("%-18s %9.3g %10.3g %7.3g %7d %8d  %-20s  %s", o.Attack,
		o.Bystander.ReadP99MS, o.Bystander.WriteP99MS, o.Slowdown(calm), errors, len(o.Ejections), fullest, answers)
}

// peakMemory samples the executors on this machine until ctx ends.
func peakMemory(ctx context.Context, c *cell.Cell) map[string]int {
	peaks := map[string]int{}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, n := range c.Status().Nodes {
			resident := residentMiB(n)
			if n.Variant != "" && resident > 0 {
				name := n.ID + " " + n.Variant
				peaks[name] = max(peaks[name], resident)
			}
		}
	}
	return peaks
}

// residentMiB leaves out the pages of mapped files, which the kernel can take back. It is 0 for a node that runs elsewhere.
func residentMiB(n cell.Node) int {
	_, err := os.Stat(n.Dir)
	if err != nil {
		return 0
	}
	process, err := procfs.NewProc(n.PID)
	if err != nil {
		return 0
	}
	status, err := process.NewStatus()
	if err != nil {
		return 0
	}
	return int(status.RssAnon >> 20)
}
