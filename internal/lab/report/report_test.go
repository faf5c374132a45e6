package report

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// run records a read and a write every 5 ms for 20 s, of which 2 are warm-up.
// Reads take 1 ms, and writes end as the function says.
func run(write func(at time.Duration) (Outcome, time.Duration)) *Report {
	const total = 20 * time.Second
	recorder := NewRecorder(2, total)
	for at := time.Duration(0); at < total; at += 5 * ms {
		recorder[0].Sent("stat", false, true, at, at)
		recorder[1].Sent("create", false, false, at, at)
		recorder[0].Ended(Answered, true, at, at+ms)
		outcome, wait := write(at)
		recorder[1].Ended(outcome, false, at, at+wait)
	}
	r := &Report{WarmupSeconds: 2}
	recorder.Finish(r, total)
	return r
}

// between makes count writes from some time end otherwise than in 2 ms.
func between(from time.Duration, count int, outcome Outcome, wait time.Duration) func(time.Duration) (Outcome, time.Duration) {
	return func(at time.Duration) (Outcome, time.Duration) {
		if at >= from && at < from+time.Duration(count)*5*ms {
			return outcome, wait
		}
		return Answered, 2 * ms
	}
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/100 }

func TestTheWorstWindow(t *testing.T) {
	// A window holds 1000 writes, so its p99 passes over 10.
	for name, c := range map[string]struct {
		write func(time.Duration) (Outcome, time.Duration)
		want  float64
	}{
		"ten slow writes":         {between(9*time.Second, 10, Answered, 80*ms), 2},
		"eleven slow writes":      {between(9*time.Second, 11, Answered, 80*ms), 80},
		"across two seconds":      {between(7*time.Second-30*ms, 11, Answered, 80*ms), 80},
		"in the last window":      {between(19*time.Second, 11, Answered, 80*ms), 80},
		"during warm-up":          {between(time.Second, 100, Refused, 0), 2},
		"eleven refusals":         {between(9*time.Second, 11, Refused, 0), Infinite},
		"eleven unknown outcomes": {between(9*time.Second, 11, Unknown, ms), Infinite},
		"eleven time-outs":        {between(3*time.Second, 11, Answered, Timeout+ms), Infinite},
	} {
		if r := run(c.write); !near(r.WorstWindowP99, c.want) || !near(r.WorstRead.P99, 1) {
			t.Errorf("%s: the worst p99 is %v (reads %v), not %v", name, r.WorstWindowP99, r.WorstRead.P99, c.want)
		}
	}
}

func TestCounts(t *testing.T) {
	r := run(between(9*time.Second, 36, Refused, 0))
	if r.Refused != 36 || r.Unknown != 0 || r.OfferedPerS != 400 || r.OpsPerS != 398 || r.Write.Max != Infinite {
		t.Errorf("with refusals: %+v", r.Summary())
	}
	if r = run(between(9*time.Second, 72, AnsweredError, ms)); r.ErrorAnswerShare != 0.01 {
		t.Errorf("the share of error answers is %v", r.ErrorAnswerShare)
	}
}

func TestAGapIsSilenceWhileAnAnswerIsOwed(t *testing.T) {
	recorder := NewRecorder(1, 10*time.Second)
	exchange := func(outcome Outcome, at time.Duration) {
		recorder[0].Sent("stat", false, true, at, at+20*ms)
		recorder[0].Ended(outcome, true, at, at+30*ms)
	}
	exchange(Answered, 0)
	exchange(Refused, 5000*ms) // the idle time before does not count
	exchange(Refused, 5400*ms)
	exchange(Answered, 5700*ms)
	r := new(Report)
	recorder.Finish(r, 10*time.Second)
	if r.LongestGapMillis != 730 || !r.GeneratorBound {
		t.Errorf("the longest gap is %v ms, and the send lag %v", r.LongestGapMillis, r.SendLag)
	}
}

func TestMergeAddsHistogramsUp(t *testing.T) {
	var parts []*Report
	for _, count := range []int{12, 9} {
		data, err := json.Marshal(run(between(9*time.Second, count, Answered, 80*ms)))
		parts = append(parts, new(Report))
		if err != nil || json.Unmarshal(data, parts[len(parts)-1]) != nil {
			t.Fatal("a report did not survive JSON:", err)
		}
	}
	parts[1].Violations = []string{"a wrong answer"}
	merged, err := Merge(parts)
	if err != nil || merged.OpsPerS != 800 || !near(merged.WorstWindowP99, 80) || len(merged.Violations) != 1 {
		t.Fatal(merged, err)
	}
	parts[1].StartedAt = time.Now()
	if _, err := Merge(parts); err == nil {
		t.Error("runs from different times were merged")
	}
}

func TestThePageMarksEvents(t *testing.T) {
	r := run(between(9*time.Second, 100, Refused, 0))
	r.Events = []Event{{10, Fault, "kill <e1>"}, {15, Ejection, "e1 as dead"}}
	var page bytes.Buffer
	if err := r.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`class="fault" x1="450"`, `class="ejection" x1="675"`, "kill &lt;e1&gt;", "427.5,0 "} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}
