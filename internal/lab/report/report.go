// Package report measures the waits of a load and writes up a run of the lab, as
// JSON, as text, and as a page with plots. docs/developing/LAB.md explains every field.
package report

import (
	"fmt"
	"math"
	"time"
)

const (
	// windowSeconds is the length of the window whose worst p99 is the number
	// that matters. It slides by a second.
	windowSeconds = 5
	// lagLimitMillis is the most that the generator may add to the p99 of any
	// window before the report warns of it.
	lagLimitMillis = 5
)

// Report is the outcome of one run. Unless said otherwise, its figures leave out
// the warm-up.
type Report struct {
	Name      string    `json:"name"`
	Seed      int64     `json:"seed"`
	Scale     float64   `json:"scale"`
	Files     int       `json:"files"`
	Sessions  int       `json:"sessions"`
	StartedAt time.Time `json:"started_at"`
	// Seconds is the length of the load, of which WarmupSeconds were warm-up.
	Seconds       float64 `json:"load_s"`
	WarmupSeconds float64 `json:"warmup_s"`
	// FillPerS is 0 if the namespace was there already.
	FillPerS float64 `json:"fill_per_s"`

	OfferedPerS    float64     `json:"offered_per_s"`
	OpsPerS        float64     `json:"ops_per_s"`
	ExpiriesPerS   float64     `json:"expiries_per_s"`
	Read           Percentiles `json:"read_ms"`
	Write          Percentiles `json:"write_ms"`
	WorstWindowP99 float64     `json:"worst_window_p99_ms"`
	WorstRead      Window      `json:"worst_read_window"`
	WorstWrite     Window      `json:"worst_write_window"`

	Refused          int64   `json:"refused"`
	Unsent           int64   `json:"unsent"`
	Unknown          int64   `json:"unknown"`
	ErrorAnswerShare float64 `json:"error_answer_share"`

	// Checked is the sum of CheckedBy, which counts by the kind of check.
	Checked    uint64            `json:"checked"`
	CheckedBy  map[string]uint64 `json:"checked_by"`
	Violations []string          `json:"violations"`
	// Warnings are reasons to doubt the figures.
	Warnings []string `json:"warnings"`

	Ejections        int     `json:"ejections"`
	FalseEjections   int     `json:"false_ejections"`
	RestoreMillis    float64 `json:"restore_ms"`
	LongestGapMillis float64 `json:"longest_gap_ms"`
	ExpiryLateP99    float64 `json:"expiry_late_ms_p99"`

	Cores        Usage `json:"cores"`
	RSSMegabytes Usage `json:"rss_mb"`
	BytesPerFile Usage `json:"bytes_per_file"`
	// DiskBytesPerOp is what the nodes wrote to their disks, for each answered operation.
	DiskBytesPerOp Usage `json:"disk_bytes_per_op"`

	Host Host `json:"host"`
	// The stages divide the wait from a request's leaving its gateway until its majority.
	ReadStages  []Stage `json:"read_stages"`
	WriteStages []Stage `json:"write_stages"`

	// SendLag is the generator's own part of the waits.
	SendLag        Percentiles `json:"send_lag_ms"`
	WorstLag       Window      `json:"worst_send_lag_window"`
	GeneratorBound bool        `json:"generator_bound"`
	// Sent counts the requests by operation, warm-up included. StandIns of them
	// took the place of another that had nothing to work on.
	Sent     map[string]int64 `json:"sent"`
	StandIns int64            `json:"stand_ins"`

	Events   []Event  `json:"events"`
	Series   []Point  `json:"series"`
	Timeline Timeline `json:"timeline,omitempty"`
}

// Window is the 5-second window with the highest p99.
type Window struct {
	P99  float64 `json:"p99_ms"`
	From int     `json:"from_s"`
}

// Host holds shares of the time of the processors on which the lab may run, and what its disks took.
type Host struct {
	Idle float64 `json:"idle_share"`
	// Withheld was given to others by a virtual machine's host. MostWithheld is that of the worst second.
	Withheld     float64 `json:"withheld_share"`
	MostWithheld float64 `json:"worst_second_withheld_share"`
	// DiskBytesPerOp is by the devices' own count, and so includes the file system's bytes and other programs'.
	DiskBytesPerOp float64 `json:"disk_bytes_per_op"`
}

// Stage is one stretch of a request's way.
type Stage struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	// InSlowest is its mean over the hundredth of the requests whose whole way took longest.
	InSlowest float64 `json:"in_slowest_ms"`
}

// Usage is how much of something the processes used. ByKind adds up to Total,
// and ByVariant divides the executors.
type Usage struct {
	Total     float64            `json:"total"`
	ByKind    map[string]float64 `json:"by_kind"`
	ByVariant map[string]float64 `json:"by_variant"`
}

// Generator is the kind of the lab's own process in a Usage.
const Generator = "generator"

// Add counts the use of a process. Only executors have a variant.
func (u *Usage) Add(kind, variant string, amount float64) {
	if u.ByKind == nil {
		u.ByKind, u.ByVariant = map[string]float64{}, map[string]float64{}
	}
	u.Total += amount
	u.ByKind[kind] += amount
	if variant != "" {
		u.ByVariant[variant] += amount
	}
}

// Event is a fault or an ejection.
type Event struct {
	At   float64   `json:"at_s"`
	Kind EventKind `json:"kind"`
	What string    `json:"what"`
}

// EventKind tells faults from ejections.
type EventKind string

// The kinds of event.
const (
	Fault    EventKind = "fault"
	Ejection EventKind = "ejection"
)

// AddChecks counts replies that were checked in some way, and what was wrong with them.
func (r *Report) AddChecks(kind string, count uint64, violations []string) {
	if r.CheckedBy == nil {
		r.CheckedBy = map[string]uint64{}
	}
	r.Checked += count
	r.CheckedBy[kind] += count
	r.Violations = append(r.Violations, violations...)
}

// summarize derives the figures that come from the timeline.
func (r *Report) summarize() {
	r.Series = make([]Point, len(r.Timeline))
	for i := range r.Timeline {
		r.Series[i] = r.Timeline[i].point(i)
	}
	if len(r.Timeline) == 0 {
		return
	}
	first := min(int(math.Ceil(r.WarmupSeconds)), len(r.Timeline)-1)
	all, seconds := r.Timeline[first:].sum(), r.Seconds-float64(first)
	offered := all.Reads.Count + all.Writes.Count
	r.OfferedPerS, r.OpsPerS = float64(offered)/seconds, float64(all.Answered)/seconds
	r.Read, r.Write, r.SendLag = all.Reads.Percentiles(), all.Writes.Percentiles(), all.Lag.Percentiles()
	r.Refused, r.Unknown, r.Unsent = all.Refused, all.unknown(), all.Unsent
	r.ErrorAnswerShare = float64(all.Errors) / float64(max(1, offered-r.Refused-r.Unknown-r.Unsent))
	r.LongestGapMillis = float64(r.Timeline[first:].longestGapMillis(int(1000 * seconds)))

	r.WorstRead, r.WorstWrite, r.WorstLag = Window{}, Window{}, Window{}
	for from := first; from == first || from+windowSeconds <= len(r.Timeline); from++ {
		window := r.Timeline[from:min(from+windowSeconds, len(r.Timeline))].sum()
		r.WorstRead.consider(&window.Reads, from)
		r.WorstWrite.consider(&window.Writes, from)
		r.WorstLag.consider(&window.Lag, from)
	}
	r.WorstWindowP99 = max(r.WorstRead.P99, r.WorstWrite.P99)
	if r.GeneratorBound = r.WorstLag.P99 > lagLimitMillis; r.GeneratorBound {
		r.Warnings = append(r.Warnings, r.lagWarning())
	}
}

func (r *Report) lagWarning() string {
	return fmt.Sprintf("the generator or its machine was a bottleneck: the waits from %d s include a p99 send lag of %s",
		r.WorstLag.From, millis(r.WorstLag.P99))
}

func (w *Window) consider(waits *Waits, from int) {
	if p99 := waits.quantile(0.99); p99 > w.P99 {
		*w = Window{p99, from}
	}
}

// Millis converts a duration for a report.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
