package main

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheDocumentAndTheListNameTheSameTests(t *testing.T) {
	issues, err := parse(list)
	if err != nil {
		t.Fatal(err)
	}
	document, err := os.ReadFile("../../KNOWN_ISSUES.md")
	if err != nil {
		t.Fatal(err)
	}
	promises, err := os.ReadFile("../../docs/concepts/PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, i := range issues {
		if i.isLimit && !strings.Contains(string(document)+string(promises), "`"+i.name+"`") {
			t.Errorf("neither KNOWN_ISSUES.md nor docs/concepts/PROMISES.md names %s of the limit %s", i.name, i.bug)
		}
		if !i.isLimit && !strings.Contains(string(document), "`"+i.name+"`") {
			t.Errorf("KNOWN_ISSUES.md lacks %s of %s", i.name, i.bug)
		}
	}
	for _, named := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(document), -1) {
		if !slices.ContainsFunc(issues, func(i issue) bool { return i.name == named[1] }) {
			t.Errorf("issues.txt lacks %s", named[1])
		}
	}
}

func TestOnlyItsOwnReasonShowsABug(t *testing.T) {
	i := issue{reason: regexp.MustCompile("was lost")}
	failure := errors.New("exit status 1")
	for _, c := range []struct {
		printed string
		err     error
		want    verdict
	}{
		{"a write was lost", failure, shown},
		{"the cell did not start", failure, unexplained},
		{"nothing was lost", nil, passed},
		{"--- SKIP: TestIt", nil, skipped},
	} {
		got := i.judge(c.printed, c.err)
		if got != c.want {
			t.Errorf("%q with %v: %s; want %s", c.printed, c.err, got, c.want)
		}
	}
}

func TestLimitsAreCountedApartFromBugs(t *testing.T) {
	issues, err := parse("A1 ./a:TestBug beside lost\n[limits]\nA2 ./a:TestLimit beside lost\n")
	var got []verdict
	for _, i := range issues {
		got = append(got, i.judge("it was lost", errors.New("exit status 1")))
	}
	if err != nil || !slices.Equal(got, []verdict{shown, limited}) {
		t.Errorf("the verdicts are %q (%v)", got, err)
	}
}
