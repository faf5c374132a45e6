// Package workload reads the files that describe a run of the lab: a
// namespace, a rate, a mix of operations, and faults. docs/developing/WORKLOADS.md gives the
// format. An unknown field or name is an error, so that a misspelling cannot
// quietly make a run easier.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/input"
)

// Workload describes one run. Its times count from the start of warm-up.
type Workload struct {
	Name      string    `json:"name"`
	Seed      int64     `json:"seed"`
	Sessions  int       `json:"sessions"`
	Warmup    Seconds   `json:"warmup_s"`
	Duration  Seconds   `json:"duration_s"`
	Namespace Namespace `json:"namespace"`
	// Rate, SessionChurn and Faults are sorted by time.
	Rate         []RateStep `json:"rate"`
	Mix          Mix        `json:"mix"`
	Skew         Skew       `json:"skew"`
	Leases       Leases     `json:"leases"`
	SessionChurn []Churn    `json:"session_churn"`
	Faults       []Fault    `json:"faults"`
	Limits       Limits     `json:"limits,omitzero"`
	// TrashPeriod, if positive, is given to the cell before the load begins, and stays.
	TrashPeriod Seconds `json:"trash_period_s,omitzero"`
}

// Seconds is a time or a span in a workload. It may have a fraction.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Range is a least and a greatest value, both included.
type Range [2]int

// Min is the least value.
func (r Range) Min() int { return r[0] }

// Max is the greatest value.
func (r Range) Max() int { return r[1] }

// UnmarshalJSON insists on two numbers, where the default would drop a third.
func (r *Range) UnmarshalJSON(data []byte) error {
	var bounds []int
	if err := json.Unmarshal(data, &bounds); err != nil || len(bounds) != 2 {
		return fmt.Errorf("%s is not a range [min, max]", data)
	}
	*r = Range(bounds)
	return nil
}

// Namespace is the tree that exists before the load begins.
type Namespace struct {
	Files int `json:"files"`
	// Depth is the number of directories above a file, the root aside.
	Depth       Range       `json:"depth"`
	FilesPerDir FilesPerDir `json:"files_per_dir"`
	NameLen     Range       `json:"name_len"`
}

// FilesPerDir is a heavy-tailed distribution, with one directory at Max.
type FilesPerDir struct {
	Median int `json:"median"`
	Max    int `json:"max"`
}

// Draw returns the size of a directory other than the largest. Sizes are log-normal.
func (f FilesPerDir) Draw(random *rand.Rand) int {
	// The largest directory lies this many deviations above the median.
	const tailSigmas = 4.5
	median, most := float64(f.Median), float64(f.Max)
	sigma := math.Log(most/median) / tailSigmas
	size := median * math.Exp(sigma*random.NormFloat64())
	return int(math.Round(max(1, min(size, most))))
}

// RateStep is the rate from one time until the next step's.
type RateStep struct {
	At      Seconds `json:"at_s"`
	OpsPerS float64 `json:"ops_per_s"`
}

// Skew says which files the operations go to.
type Skew struct {
	Zipf        float64 `json:"zipf"`
	HotDirs     int     `json:"hot_dirs"`
	HotDirShare float64 `json:"hot_dir_share"`
	ShiftEvery  Seconds `json:"shift_every_s"`
}

// Leases says how long leases last and how they end.
type Leases struct {
	TTLMillis    Range   `json:"ttl_ms"`
	AbandonShare float64 `json:"abandon_share"`
	AlignMillis  int     `json:"align_ms"`
}

// Churn makes sessions vanish without closing, and return.
type Churn struct {
	At             Seconds `json:"at_s"`
	DropShare      float64 `json:"drop_share"`
	ReconnectAfter Seconds `json:"reconnect_after_s"`
}

// Load reads and checks the workload in a file.
func Load(path string) (*Workload, error) {
	data, err := input.ReadText(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads and checks a workload.
func Parse(data []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	w := new(Workload)
	if err := decoder.Decode(w); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, errors.New("text follows the workload")
	}
	sortByTime(w.Rate, func(s RateStep) Seconds { return s.At })
	sortByTime(w.SessionChurn, func(c Churn) Seconds { return c.At })
	sortByTime(w.Faults, func(f Fault) Seconds { return f.At })
	return w, w.Check()
}

func sortByTime[T any](items []T, at func(T) Seconds) {
	slices.SortStableFunc(items, func(a, b T) int { return int(at(a).Duration() - at(b).Duration()) })
}

// Total is the length of the load, warm-up included.
func (w *Workload) Total() time.Duration { return (w.Warmup + w.Duration).Duration() }

// PeakRate is the highest rate of any step.
func (w *Workload) PeakRate() float64 {
	peak := 0.0
	for _, step := range w.Rate {
		peak = max(peak, step.OpsPerS)
	}
	return peak
}

// RateAt is the rate at a time.
func (w *Workload) RateAt(at time.Duration) (rate float64) {
	for _, step := range w.Rate {
		if step.At.Duration() <= at {
			rate = step.OpsPerS
		}
	}
	return rate
}

// Scaled returns a copy of w with its files, sessions and rates multiplied.
// The largest directory keeps its share of the files.
func (w *Workload) Scaled(factor float64) *Workload {
	times := func(n int) int { return max(1, int(math.Round(float64(n)*factor))) }
	scaled := *w
	scaled.Sessions = times(w.Sessions)
	scaled.Namespace.Files = times(w.Namespace.Files)
	perDir := &scaled.Namespace.FilesPerDir
	perDir.Max = max(perDir.Median, times(perDir.Max))
	scaled.Rate = slices.Clone(w.Rate)
	for i := range scaled.Rate {
		scaled.Rate[i].OpsPerS *= factor
	}
	return &scaled
}
