package control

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
		"one variant agrees with itself", "../../quorum/quorum.go",
		"!SameVariant(earlier.Variant, later.Variant) && ", "", "false checkpoint|is found wrong|on false votes",
	},
	{
		"blame with two actives", "../../quorum/quorum.go",
		" && earlier.Agrees(later) {", " {", "is found wrong",
	},
	{
		"one holder settles a round", "../judge/votes.go",
		"matched[i] = t.matched", "matched[i] = j.slowestVote(nil)", "settled by one variant",
	},
	{
		"a round is due at its commit", "../judge/votes.go",
		"	return j.votes.due\n", "	return j.state.Round\n", "no honest executor has given",
	},
	{
		"an omission that is made good is forgotten", "../judge/standing.go",
		"max(t.OverdueTicks-max(t.OverdueTicks/LateTicks, 1), 0)", "0", "liar keeps a seat",
	},
	{
		"a full cell waits for a late holder for ever", "../judge/standing.go",
		"t.grace = graceTicks", "t.grace = graceTicks * 100", "liar keeps a seat",
	},
	{
		"seat a challenger that is not proved", "../judge/standing.go",
		"return s.Proved && !s.Behind", "return !s.Behind", "without having voted|on false votes",
	},
	{
		"trim behind what one variant holds", "../certify/trim.go",
		"m.Variant == liar.Variant", `liar.ID == ""`, "log is trimmed",
	},
	{
		"trim with no disk to spare", "../certify/trim.go",
		"held[len(held)-2]", "held[len(held)-1]", "log is trimmed",
	},
	{
		"seat any variant", "../seating/seating.go",
		"other != seat && holder.Variant == variant", "other > seat && holder.Variant == variant", "holds two seats|holds another",
	},
	{
		"evict a late holder", "../seating/seating.go",
		"	case holder.Empty() && replacement != nil:\n",
		"	case standing.OverdueTicks >= judge.LateTicks:\n d.eject(d.judge.Ejection(holder.Executor, wire.Ejection_LATE, \"\"))\n case holder.Empty() && replacement != nil:\n",
		"lateness empties",
	},
	{
		"no tie-break", "../seating/challenge.go",
		"own != nil && own.Base < named.Base", "own != nil && false", "wedged",
	},
	{
		"the liar's own variant is as good as any", "../seating/challenge.go",
		"return math.MaxUint64", "return math.MaxUint64 & 0", "liar keeps a seat",
	},
	{
		"empty a second seat at will", "../seating/seating.go",
		"return !d.state.Holds(executor) || ", "return true || ", "second seat is emptied",
	},
	{
		"believe any replay that agrees", "../certify/dissents.go",
		`quorum.Corroborated(variants, "")`, `quorum.Corroborated(variants, "") || len(variants) > 2`, "sound store may be deleted",
	},
	{
		"replay from a checkpoint that the outvoted seat has not agreed with", "../judge/rearguard.go",
		" && j.state.Checkpoint(next).Round <= round", "", "sound store may be deleted",
	},
	{
		"wipe with one variant left to rebuild from", "../judge/copies.go",
		"len(j.AttestingVariants(executor)) >= 2", "len(j.AttestingVariants(executor)) >= 1", "no two variants left",
	},
}

// TestTheModelCheckFindsEachWeakenedRule compiles the judge with each edit laid
// over its source, so the real one needs no switch that could break a rule.
// Without -weakened it only checks that the edits still apply.
func TestTheModelCheckFindsEachWeakenedRule(t *testing.T) {
	for _, w := range weakenings {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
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

// overlay returns a file that tells the go command to use this source for a file.
func overlay(t *testing.T, file, source string) string {
	dir := t.TempDir()
	edited, name := filepath.Join(dir, filepath.Base(file)), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {file: edited}})
	if err != nil || os.WriteFile(edited, []byte(source), 0o600) != nil || os.WriteFile(name, replace, 0o600) != nil {
		t.Fatal("cannot write the overlay")
	}
	return name
}
