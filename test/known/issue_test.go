package main

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryKnownIssueHasATestAndEveryTestARow(t *testing.T) {
	issues, err := parse(list)
	if err != nil {
		t.Fatal(err)
	}
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../../docs/KNOWN-ISSUES.md")
	if err != nil {
		t.Fatal(err)
	}
	_, worst, _ := strings.Cut(string(readme), "\n## Known issues\n")
	var described []string
	for _, row := range regexp.MustCompile(`(?m)^ *\| *([^|]*?) *\|`).FindAllStringSubmatch(worst+string(page), -1) {
		if !slices.Contains([]string{"Bug", "Limit", "---"}, row[1]) {
			described = append(described, strings.Split(row[1], ", ")...)
		}
	}
	for n, bug := range described {
		if slices.Contains(described[:n], bug) {
			t.Errorf("%s has two rows", bug)
		}
		if !slices.ContainsFunc(issues, func(i issue) bool { return i.bug == bug }) {
			t.Errorf("issues.txt has no test of %s", bug)
		}
	}
	for _, i := range issues {
		if !slices.Contains(described, i.bug) {
			t.Errorf("neither the README nor docs/KNOWN-ISSUES.md has a row for %s", i.bug)
		}
	}
	scripts, err := os.ReadDir("scripts")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		if !script.IsDir() && !slices.ContainsFunc(issues, func(i issue) bool { return i.name == script.Name() }) {
			t.Errorf("issues.txt lacks the script %s", script.Name())
		}
	}
}

func TestEveryTestWithTheTagKnownIsListed(t *testing.T) {
	repository := os.DirFS("../..")
	test := regexp.MustCompile(`(?m)^func (Test\w+)\(t `)
	err := fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, "_test.go") {
			return nil // other tests' folders may come and go
		}
		source, err := fs.ReadFile(repository, path)
		constraint, _, _ := strings.Cut(string(source), "\n")
		if !strings.HasPrefix(constraint, "//go:build") || !slices.Contains(strings.Fields(constraint), "known") {
			return err
		}
		for _, found := range test.FindAllStringSubmatch(string(source), -1) {
			if strings.Count(list, ":"+found[1]+" ") != 1 {
				t.Errorf("issues.txt must list %s of %s once", found[1], path)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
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

func TestOnlyARaceMayPass(t *testing.T) {
	issues, err := parse("A1 ./a:TestSure beside lost\nA2 ./a:TestRace chance lost\n")
	var got []verdict
	for _, i := range issues {
		got = append(got, i.judge("", nil), i.judge("the cell did not start", errors.New("exit status 1")))
	}
	if err != nil || !slices.Equal(got, []verdict{passed, unexplained, missed, unexplained}) {
		t.Errorf("the verdicts are %q (%v)", got, err)
	}
}
