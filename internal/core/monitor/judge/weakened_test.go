package judge

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var weakened = flag.Bool("weakened", false, "run the model check against each weakened rule")

// weakenings are edits that each break one rule, with the violation that must then be found.
var weakenings = []struct{ name, file, rule, weaker, violation string }{
	{
		"one variant votes twice", "votes.go",
		"a.by.Variant != b.by.Variant && ", "", "settled by one variant|is found wrong",
	},
	{
		"one variant attests twice", "poll.go",
		"a.variant != b.variant && ", "", "false checkpoint|is found wrong",
	},
	{
		"blame with two actives", "votes.go",
		" && bytes.Equal(a.digest, b.digest) {", " {", "is found wrong",
	},
	{
		"trim behind what one variant holds", "trim.go",
		"m.Variant == liar.Variant", `liar.ID == ""`, "log is trimmed",
	},
	{
		"trim with no disk to spare", "trim.go",
		"held[len(held)-2]", "held[len(held)-1]", "log is trimmed",
	},
	{
		"seat any variant", "seats.go",
		"taken >= 0 && taken != i ||", "taken >= 0 && taken > i ||", "holds two seats",
	},
	{
		"no tie-break", "seats.go",
		"j.breakTie(c, seats, i)", "", "wedged",
	},
	{
		"empty a second seat at will", "seats.go",
		"(f.slow || !j.othersVote(seats, i))", "f.slow", "second seat is emptied",
	},
	{
		"wipe with one variant left to rebuild from", "copies.go",
		"len(j.attestingVariants(executor)) >= 2", "len(j.attestingVariants(executor)) >= 1", "no two variants left",
	},
}

// TestTheModelCheckFindsEachWeakenedRule compiles the judge with each edit laid
// over its source, so the real one needs no switch that could break a rule.
// Without -weakened it only checks that the edits still apply.
func TestTheModelCheckFindsEachWeakenedRule(t *testing.T) {
	for _, w := range weakenings {
		t.Run(w.name, func(t *testing.T) {
			source, err := os.ReadFile(w.file)
			if err != nil || strings.Count(string(source), w.rule) != 1 {
				t.Fatalf("%s must hold %q once (%v)", w.file, w.rule, err)
			}
			if !*weakened {
				t.Skip("make model-check runs it")
			}
			overlay := overlay(t, w.file, strings.Replace(string(source), w.rule, w.weaker, 1))
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-failfast", "-run", "^TestModel$", ".").CombinedOutput()
			found := regexp.MustCompile(`violation: .*(` + w.violation + `)(?s:.*?)after: .*`).Find(out)
			if found == nil {
				t.Fatalf("no violation like %q:\n%s", w.violation, out)
			}
			t.Logf("%s", found)
		})
	}
}

// overlay returns a file that tells the go command to use this source for a file of the package.
func overlay(t *testing.T, file, source string) string {
	dir := t.TempDir()
	edited, name := filepath.Join(dir, file), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {file: edited}})
	if err != nil || os.WriteFile(edited, []byte(source), 0o600) != nil || os.WriteFile(name, replace, 0o600) != nil {
		t.Fatal("cannot write the overlay")
	}
	return name
}
