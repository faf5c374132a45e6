package main

import (
	"maps"
	"os"
	"slices"
	"testing"
)

func TestOnlyNewAndEditedTestsHaveChanged(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	git := func(args ...string) {
		_, err := runGit(t.Context(), args...)
		check(err)
	}
	write := func(path, functions string) { check(os.WriteFile(path, []byte("package p\n"+functions), 0o666)) }
	check(os.Mkdir("p", 0o777))
	write("p/a_test.go", "func TestKept() {}\nfunc TestEdited() {}\n")
	write("p/gone_test.go", "func TestGone() {}\n")
	git("init")
	git("add", ".")
	git("-c", "user.name=a", "-c", "user.email=a@example.org", "-c", "commit.gpgsign=false", "commit", "-m", "first")

	write("p/a_test.go", "func TestAdded() {}\nfunc TestKept() {}\nfunc TestEdited() { println() }\n")
	write("p/b_test.go", "func TestUntracked() {}\n")
	check(os.Remove("p/gone_test.go"))
	changed, err := changedTests(t.Context(), "HEAD")
	check(err)
	if got := slices.Sorted(maps.Keys(changed)); !slices.Equal(got, []string{"p:TestAdded", "p:TestEdited", "p:TestUntracked"}) {
		t.Errorf("these have changed: %v", got)
	}
}
