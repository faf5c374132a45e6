package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/lab/lane"
)

// These bound what is shown of a failure. The evidence has the rest.
const (
	complaintLines = 60
	lastFaults     = 12
)

type verdict string

const (
	passed  verdict = "passed"
	failed  verdict = "failed"
	skipped verdict = "skipped"
)

// result is what became of a job.
type result struct {
	job
	verdict   verdict
	took, cpu time.Duration
	// skips are the test, or those of its subtests, that were skipped.
	skips     []skip
	complaint []string
}

type skip struct{ id, reason string }

var (
	speaker = regexp.MustCompile(`^=== (?:RUN|CONT|NAME|PAUSE) +(\S*)`)
	// A child of the test may have left a line unfinished before an ending.
	ending  = regexp.MustCompile(`--- (PASS|FAIL|SKIP): (\S+) \(`)
	message = regexp.MustCompile(`^ +\S+\.go:\d+: `)
	crash   = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
)

// transcript is what a test program printed under -test.v.
type transcript struct {
	// ended lists the tests under PASS, FAIL and SKIP.
	ended map[string][]string
	// messages are the lines of each test's Error, Fatal, Skip and Log. What it wrote to its Output, such as a cell's progress, is left out.
	messages map[string][]string
}

func parse(printed string) transcript {
	t := transcript{ended: map[string][]string{}, messages: map[string][]string{}}
	var test string
	var inMessage bool
	for line := range strings.SplitSeq(printed, "\n") {
		inMessage = message.MatchString(line) || inMessage && strings.HasPrefix(line, "        ")
		next, end := speaker.FindStringSubmatch(line), ending.FindStringSubmatch(line)
		switch {
		case inMessage:
			t.messages[test] = append(t.messages[test], line)
		case next != nil:
			test = next[1]
		case end != nil:
			t.ended[end[1]] = append(t.ended[end[1]], end[2])
		}
	}
	return t
}

// judge passes a job only if its program both said that the test passed and exited with 0.
func judge(j job, exit lane.Exit, strict bool) result {
	t := parse(exit.Printed)
	r := result{job: j, verdict: passed, took: exit.Took, cpu: exit.CPU}
	switch {
	case exit.Err != nil || len(t.ended["FAIL"]) > 0:
		r.verdict = failed
		r.complaint = t.complaint(exit)
	case slices.Contains(t.ended["SKIP"], j.name):
		r.verdict = skipped
	case !slices.Contains(t.ended["PASS"], j.name) || strings.Contains(exit.Printed, "\ntesting: warning: no tests to run"):
		r.verdict = failed
		r.complaint = []string{"the program ended without having run the test"}
	}
	for _, test := range t.ended["SKIP"] {
		s := skip{id: j.pkg + ":" + test, reason: t.lastMessage(test)}
		r.skips = append(r.skips, s)
		if strict && !mayBeSkipped.MatchString(s.id) {
			r.verdict = failed
			r.complaint = append(r.complaint, fmt.Sprintf("%s was skipped, which test/run/plan.go does not allow: %s", test, s.reason))
		}
	}
	return r
}

func (t transcript) lastMessage(test string) string {
	for _, line := range slices.Backward(t.messages[test]) {
		if message.MatchString(line) {
			return message.ReplaceAllString(line, "")
		}
	}
	return "it gave no reason"
}

// complaint returns the messages of the tests that failed, and the beginning of a panic or a race.
// If there is neither, it returns the end of all that was printed.
func (t transcript) complaint(exit lane.Exit) (lines []string) {
	for _, test := range t.ended["FAIL"] {
		if len(t.messages[test]) > 0 {
			lines = append(append(lines, test+":"), t.messages[test]...)
		}
	}
	if extra := len(lines) - complaintLines; extra > 0 {
		lines = slices.Replace(lines, complaintLines/2, complaintLines/2+extra, fmt.Sprintf("(%d more lines)", extra))
	}
	at := crash.FindStringIndex(exit.Printed)
	if at != nil {
		trace := strings.Split(exit.Printed[at[0]:], "\n")
		lines = append(lines, trace[:min(len(trace), complaintLines)]...)
	}
	if len(lines) > 0 {
		return lines
	}
	all := strings.Split(strings.TrimSpace(exit.Printed), "\n")
	return append([]string{fmt.Sprint(exit.Err)}, all[max(0, len(all)-complaintLines):]...)
}
