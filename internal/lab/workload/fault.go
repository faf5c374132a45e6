package workload

import (
	"fmt"
	"slices"
	"time"
)

// Fault is one thing that is done to a node during the load.
type Fault struct {
	At     Seconds   `json:"at_s"`
	Kind   FaultKind `json:"kind"`
	Target Target    `json:"target"`
	// ForMillis is how long it lasts; 0 is for good.
	ForMillis int `json:"for_ms"`
	// ByMillis is how long a dawdler holds back all that it sends.
	ByMillis int `json:"by_ms,omitempty"`
	// Every, unless 0, repeats the fault until the load ends, on a node drawn afresh.
	Every Seconds `json:"every_s,omitempty"`
}

// For is how long f lasts; 0 is for good.
func (f Fault) For() time.Duration { return time.Duration(f.ForMillis) * time.Millisecond }

// By is a dawdler's delay.
func (f Fault) By() time.Duration { return time.Duration(f.ByMillis) * time.Millisecond }

// minEvery bounds the number of a fault's repetitions.
const minEvery Seconds = 1

// EachFault lists the faults with their repetitions, in order of time.
func (w *Workload) EachFault() (faults []Fault) {
	for _, f := range w.Faults {
		faults = append(faults, f)
		for f.At += f.Every; f.Every > 0 && f.At < w.Warmup+w.Duration; f.At += f.Every {
			faults = append(faults, f)
		}
	}
	sortByTime(faults, func(f Fault) Seconds { return f.At })
	return faults
}

// FaultKind says what is done.
type FaultKind string

// The kinds of fault. The last five befall only executors.
const (
	Kill         FaultKind = "kill"
	Pause        FaultKind = "pause"
	Partition    FaultKind = "partition"
	WipeDisk     FaultKind = "wipe_disk"
	Lie          FaultKind = "lie"
	CorruptState FaultKind = "corrupt_state"
	SilentTimers FaultKind = "silent_timers"
	EarlyTimers  FaultKind = "early_timers"
	Dawdle       FaultKind = "dawdle"
)

// Target says to which node it is done. The seed picks one of those that fit.
type Target string

// The targets of a fault.
const (
	Active          Target = "active"
	Standby         Target = "standby"
	MonitorLeader   Target = "monitor_leader"
	MonitorFollower Target = "monitor_follower"
	Gateway         Target = "gateway"
)

var (
	processFaults  = []FaultKind{Kill, Pause, Partition, WipeDisk}
	executorFaults = []FaultKind{Lie, CorruptState, SilentTimers, EarlyTimers, Dawdle}
	targets        = []Target{Active, Standby, MonitorLeader, MonitorFollower, Gateway}
)

func (f Fault) check() error {
	executorsOnly := slices.Contains(executorFaults, f.Kind)
	switch {
	case !executorsOnly && !slices.Contains(processFaults, f.Kind):
		return fmt.Errorf("faults: unknown kind %q", f.Kind)
	case !slices.Contains(targets, f.Target):
		return fmt.Errorf("faults: unknown target %q", f.Target)
	case executorsOnly && f.Target != Active && f.Target != Standby:
		return fmt.Errorf("faults: %s befalls only executors, not a %s", f.Kind, f.Target)
	case f.At < 0 || f.ForMillis < 0:
		return fmt.Errorf("faults: %s has a negative time", f.Kind)
	case f.ByMillis < 0 || (f.Kind == Dawdle) != (f.ByMillis > 0):
		return fmt.Errorf("faults: %s, and no other kind, needs a positive by_ms", Dawdle)
	case f.Every != 0 && f.Every < minEvery:
		return fmt.Errorf("faults: every_s must be 0, or at least %g", minEvery)
	}
	return nil
}
