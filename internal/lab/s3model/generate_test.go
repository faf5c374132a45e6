package s3model

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// inSource gives what a pattern captures in the model's files, so that a new refusal or kind cannot be forgotten here.
func inSource(t *testing.T, pattern string) []string {
	files, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	var found []string
	for _, file := range files {
		if strings.HasSuffix(file, "_test.go") {
			continue
		}
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			found = append(found, match[1])
		}
	}
	if len(found) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	return found
}

// reach interleaves the steps of three calls at a time on the model itself, and notes what comes of them.
func reach(seed uint64, reached map[string]bool) {
	dice := rand.New(rand.NewPCG(seed, 2))
	g := NewGenerator(seed, "", testMinPart)
	s, now := testWorld.State(), 1000*Day
	var ops [3]Op
	var jobs [3]job
	for n := range 150 {
		i := dice.IntN(len(ops))
		if jobs[i].taken == 0 || jobs[i].done {
			ops[i], jobs[i] = g.Next(now), job{id: fmt.Sprint("#", n)}
		}
		now += Time(dice.IntN(200))
		at := setting{now: Span{now, now + 200}, busy: []string{ops[(i+1)%len(ops)].path()}}
		salt := dice.IntN(2)
		at.either = func(d doubt) bool {
			yes := (len(d.subject)+salt)%2 == 0
			reached[fmt.Sprint(d.kind, yes)] = true
			return yes
		}
		var a Answer
		s, jobs[i], a = step(s, jobs[i], ops[i], at)
		if !jobs[i].done {
			continue
		}
		g.Learn(ops[i], a)
		reached[a.Why] = true
		if a.Code == OK {
			reached[string(ops[i].Kind)] = true
		}
		for what, seen := range rareSuccesses(ops[i], a, jobs[i]) {
			reached[what] = reached[what] || seen && a.Code == OK
		}
	}
}

func rareSuccesses(op Op, a Answer, j job) map[string]bool {
	return map[string]bool{
		"a truncated page":       a.Truncated,
		"a range":                a.Offset > 0,
		"a checksum":             a.SHA256 != "",
		"the mount's ETag":       op.Kind == Get && len(a.Body) > 0 && a.Body[0] == '[',
		"an object of two parts": op.Kind == Get && strings.HasSuffix(a.ETag, "-2"),
		"a repeated PUT":         op.Kind == Put && a.Version != "" && a.Version != j.id,
		"a marked directory":     op.Kind == Get && isDir(op.Key),
		"a hold":                 a.Hold,
		"a default retention":    a.Until.Min < a.Until.Max,
		"a batch done in part":   len(a.Codes) == 2 && a.Codes[0] != a.Codes[1],
	}
}

func TestTheGeneratorReachesEveryAnswer(t *testing.T) {
	t.Parallel()
	want := inSource(t, `\bno\(\w+, "([^"]+)"\)`)
	want = append(want, inSource(t, `Kind = "(\w+)"`)...)
	for _, d := range inSource(t, `doubt\w+ += "([^"]+)"`) {
		want = append(want, fmt.Sprint(d, true), fmt.Sprint(d, false))
	}
	for what := range rareSuccesses(Op{}, Answer{}, job{}) {
		want = append(want, what)
	}
	reached := map[string]bool{}
	for seed := range uint64(2000) {
		reach(seed, reached)
	}
	for _, what := range want {
		if !reached[what] {
			t.Errorf("never reached: %s", what)
		}
	}
	t.Log(len(want), "answers")
}
