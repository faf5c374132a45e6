package rejoin

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var weakened = flag.Bool("weakened", false, "run the model check against each weakened rule")

const (
	lost       = "a committed entry is lost"
	twoLeaders = "has two leaders"
	forgotten  = "has forgotten"
	wedged     = "no leader can be elected"
)

// weakenings are edits that each break one rule, with a model and the violation that it must then show.
// Those of cell_test.go are of obligations that this package leaves to its caller.
var weakenings = []struct{ name, file, rule, weaker, model, violation string }{
	{"one peer of two admits", "gate.go", "witnesses >= needed", "witnesses >= needed-1", "three", lost + "|" + twoLeaders},
	{"one peer of three admits", "gate.go", "witnesses >= needed", "witnesses >= needed-1", "deep-four", lost + "|" + twoLeaders},
	{"two peers of four admit", "gate.go", "witnesses >= needed", "witnesses >= needed-1", "deep-five", lost + "|" + twoLeaders},
	{"the first answers admit", "gate.go", "return a.repeated", "return a.heard", "three-with-a-crash", lost},
	{"a cell begins while a disk is blank", "gate.go", "founders == g.monitors", "founders > 0", "three-new", wedged},
	{"a monitor that is refilling is a witness", "gate.go", "own.Refilling && a.Refilling", "own.Blank && a.Blank", "four-after-two-losses", lost},
	{"any log is fit", "gate.go", "return !last.Before(g.floor)", "return true", "three", lost},
	{"the peers' terms are ignored", "gate.go", "term = max(term, a.Term)", "", "three-with-two-elections", twoLeaders},
	{"the floor never falls", "gate.go", "if last.Before(g.floor) {", "if false {", "three-with-a-crash", wedged},
	{"the warden ignores the log", "gate.go", " || folder.Last.Before(noted.Last)", "", "three", lost},
	{"the warden ignores the vote", "gate.go", "!keptVote || ", "!keptVote && false || ", "three-with-two-elections", twoLeaders},
	{"the warden drops the floor", "gate.go", "g.floor = note.Floor", "", "three", lost},
	{"an operator's word outweighs a lost disk", "gate.go", "case g.KnowsOfLoss(own):", "case false:", "three-admitting", lost},
	{"any copy counts", "gate.go", "return roster.Lists(peer, g.met[peer])", "return true", "three-moving", lost + "|" + twoLeaders},
	{"any copy stands", "gate.go", "return roster.Lists(g.self, g.met[g.self])", "return true", "three-moving", lost + "|" + twoLeaders},
	{"a succession holds at once", "roster.go", " && !(r.Pending && r.Last.Succeeded == monitor)", "", "deep-three-moving-with-two-elections", lost + "|" + twoLeaders},
	{"an old copy is a witness", "gate.go", "listed && latest == generation", "listed && latest >= generation", "three-after-a-move", lost},
	{"a successor is a witness before it has joined", "gate.go", "return listed && latest == generation", "return listed || latest <= generation", "deep-three-moving-with-a-rollback", lost},
	{"no stint is learned", "stints.go", "s[id] = stint", "continue", "three-after-a-replacement", lost + "|" + twoLeaders},
	{"a leader keeps what was forgotten", "starts.go", "acknowledged.Index > 0 && last.Before(acknowledged)", "false", "three", forgotten},
	{"five monitors pass on no instances", "starts.go", "return s.monitors == MaxMonitors", "return false", "deep-five", lost + "|" + twoLeaders},
	{"a peer's start is no news", "starts.go", "news := s.Relays() &&", "news := false &&", "five-after-a-crash", lost + "|" + twoLeaders},
	{"a peer that has not answered is heard", "cell_test.go", " && m.gate.Heard(from.id)", "", "four", forgotten},
}

// TestTheModelCheckFindsEachWeakenedRule lays each edit over the source, so the real one needs
// no switch that could break a rule. Without -weakened it only checks that the edits still apply.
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
			edited := filepath.Join(t.TempDir(), w.file)
			overlay := filepath.Join(t.TempDir(), "overlay.json")
			replace, _ := json.Marshal(map[string]map[string]string{"Replace": {w.file: edited}})
			weaker := strings.Replace(string(source), w.rule, w.weaker, 1)
			err = errors.Join(os.WriteFile(edited, []byte(weaker), 0o600), os.WriteFile(overlay, replace, 0o600))
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-timeout=0", "-overlay", overlay,
				"-run", "^TestModel$/^"+w.model+"$", ".", "-deep", "-seek", w.violation).CombinedOutput()
			found := regexp.MustCompile(`violation: .*(` + w.violation + `)(?s:.*?)after: .*`).Find(out)
			if found == nil {
				t.Fatalf("no violation like %q:\n%s", w.violation, out)
			}
			t.Logf("%s", found)
		})
	}
}
