package main

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"
)

//go:embed issues.txt
var list string

var row = regexp.MustCompile(`^(\S+) +(?:(\S+):)?(\S+) +(beside|chance|alone|long) +(\S.*)$`)

// limitsHeading is the line of the list after which the tests are those of proven limits.
const limitsHeading = "[limits]"

// issue is one test of an open bug, or of a limit that no program could overcome.
type issue struct {
	bug string
	// pkg is empty if name is a script's.
	pkg, name string
	manner    string
	reason    *regexp.Regexp
	isLimit   bool
}

func parse(text string) (issues []issue, err error) {
	var inLimits bool
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		inLimits = inLimits || line == limitsHeading
		if line == "" || line == limitsHeading || strings.HasPrefix(line, "#") {
			continue
		}
		fields := row.FindStringSubmatch(line)
		if fields == nil {
			return nil, fmt.Errorf("issues.txt: cannot read %q", line)
		}
		reason, err := regexp.Compile(fields[5])
		if err != nil {
			return nil, err
		}
		issues = append(issues, issue{bug: fields[1], pkg: fields[2], name: fields[3], manner: fields[4], reason: reason, isLimit: inLimits})
	}
	return issues, nil
}

func (i issue) script() string { return "test/known/scripts/" + i.name }

func (i issue) sharesMachine() bool { return i.manner == "beside" || i.manner == "chance" }

type verdict string

const (
	shown       verdict = "failed as expected"
	limited     verdict = "met a proven limit"
	missed      verdict = "did not meet its race"
	passed      verdict = "PASSED UNEXPECTEDLY"
	skipped     verdict = "lacked a tool or a right"
	unexplained verdict = "FAILED FOR ANOTHER REASON"
)

// judge takes what a test printed, and the error with which it ended.
func (i issue) judge(printed string, err error) verdict {
	switch {
	case err == nil && strings.Contains(printed, "--- SKIP"):
		return skipped
	case err == nil && i.manner == "chance":
		return missed
	case err == nil:
		return passed
	case i.reason.MatchString(printed) && i.isLimit:
		return limited
	case i.reason.MatchString(printed):
		return shown
	}
	return unexplained
}
