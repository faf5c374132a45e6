package documents

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	bugID        = regexp.MustCompile(`\b[A-Z]{1,2}[0-9]+[a-z]?\b`)
	firstCell    = regexp.MustCompile(`(?m)^\|[^|]*\|`)
	namedTest    = regexp.MustCompile(`\b([a-z0-9]+\.)?(Test|Fuzz)[A-Z]\w*`)
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
)

// notBugs have the form of a bug's ID: the five promises, and two services.
var notBugs = []string{"P1", "P2", "P3", "P4", "P5", "S3", "EC2"}

func TestEveryBugInTheManualIsAKnownIssue(t *testing.T) {
	for _, bug := range unlistedBugs(t, os.DirFS("../..")) {
		t.Errorf("%s is no row of the known issues, in the README or in docs/KNOWN-ISSUES.md; if it is fixed, remove its caveat", bug)
	}
}

func TestEveryTestInTheManualExists(t *testing.T) {
	for _, test := range missingTests(t, os.DirFS("../..")) {
		t.Errorf("%s does not exist; a name with no package is looked for in test/", test)
	}
}

func TestUnlistedBugsAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"README.md":            {Data: []byte("| B1 | early |\n\n## Known issues\n| F2a, F2b | Unlike K12. |\n")},
		"docs/A.md":            {Data: []byte("P5 on S3 is broken by F2a, F2b and F2 (K12, B1, C3). `X1` [Why](../journal/J9-a.md).\n")},
		"docs/KNOWN-ISSUES.md": {Data: []byte("| C3 | Like F2a and D4. |\n")},
		"journal/B.md":         {Data: []byte("J9 is fixed.\n")},
	}
	got := unlistedBugs(t, tree)
	want := []string{"docs/A.md: F2", "docs/A.md: K12", "docs/A.md: B1", "docs/KNOWN-ISSUES.md: D4"}
	if !slices.Equal(got, want) {
		t.Errorf("found %q; want %q", got, want)
	}
}

func TestMissingTestsAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"docs/A.md":              {Data: []byte("Tests: `TestA/part`, `wal.FuzzB`, `wal.TestA`, `FuzzB`\n```\nmake hunt TESTS=TestGone\n```\n")},
		"test/a_test.go":         {Data: []byte("func TestA(t *testing.T) {}\n// func TestGone(t *testing.T) {}\n")},
		"internal/wal/b_test.go": {Data: []byte("func FuzzB(f *testing.F) {}\n")},
	}
	got := missingTests(t, tree)
	want := []string{"docs/A.md: wal.TestA", "docs/A.md: FuzzB", "docs/A.md: TestGone"}
	if !slices.Equal(got, want) {
		t.Errorf("found %q; want %q", got, want)
	}
}

// unlistedBugs gives each ID in the manual's prose that heads no row of the known issues, as "PAGE: ID".
func unlistedBugs(t *testing.T, tree fs.FS) (unlisted []string) {
	_, worst, _ := strings.Cut(read(t, tree, "README.md"), "\n## Known issues\n")
	issues := worst + read(t, tree, "docs/KNOWN-ISSUES.md")
	listed := bugID.FindAllString(strings.Join(firstCell.FindAllString(issues, -1), ""), -1)
	for _, page := range manual(t, tree) {
		for _, id := range bugID.FindAllString(link.ReplaceAllString(prose(t, tree, page), "]"), -1) {
			if !slices.Contains(listed, id) && !slices.Contains(notBugs, id) {
				unlisted = append(unlisted, page+": "+id)
			}
		}
	}
	return unlisted
}

// missingTests gives each test that the manual names and no folder of that name declares, as "PAGE: NAME".
func missingTests(t *testing.T, tree fs.FS) (missing []string) {
	declared := map[string]bool{}
	for _, file := range files(t, tree, "_test.go") {
		qualifier := path.Base(path.Dir(file)) + "."
		if path.Dir(file) == "test" {
			qualifier = ""
		}
		for _, match := range declaredTest.FindAllStringSubmatch(read(t, tree, file), -1) {
			declared[qualifier+match[1]] = true
		}
	}
	for _, page := range manual(t, tree) {
		for _, name := range namedTest.FindAllString(read(t, tree, page), -1) {
			if !declared[name] {
				missing = append(missing, page+": "+name)
			}
		}
	}
	return missing
}

func manual(t *testing.T, tree fs.FS) (pages []string) {
	return slices.DeleteFunc(files(t, tree, ".md"), func(page string) bool { return !strings.HasPrefix(page, "docs/") })
}
