package quorum

import (
	"strings"
	"testing"
)

func TestAMajorityIsTheFirstTwoVariantsThatAgree(t *testing.T) {
	for claims, want := range map[string]string{
		"a1=x":                "",
		"a1=x a2=x":           "",
		"a1=x b1=y":           "",
		"a1=x a1=y b1=y":      "",
		"a1=x b1=x c1=x":      "a1 b1",
		"a1=y a2=y b1=x c1=x": "b1 c1",
	} {
		var poll Poll[struct{}]
		for claim := range strings.FieldsSeq(claims) {
			executor, answer, _ := strings.Cut(claim, "=")
			poll.Add(Claim[struct{}]{Executor: executor, Variant: executor[:1], Answer: []byte(answer)})
		}
		first, second, found := poll.Majority()
		got := strings.TrimSpace(first.Executor + " " + second.Executor)
		if got != want || found != (want != "") {
			t.Errorf("of %s the majority is %q, want %q", claims, got, want)
		}
	}
}

// A claim without an answer is awaited.
func TestAVerdictIsTheOneAnswerThatTwoWholeVariantsGive(t *testing.T) {
	for claims, want := range map[string]string{
		"a1=y b1=x c1=x":                "x",
		"a1=y c1=y a2=x b1=x":           "",
		"a1=y c1=y a2=x b1=x d1=x":      "x",
		"a1=y c1=y b1=x d1=x":           "",
		"a1=y c1=y a2= b1=x":            "",
		"a1=y c1=y b1=x d1=":            "",
		"a1=y c1=y b1= d1=":             "",
		"a1=x b1=x c1= c2=":             "x",
		"a1=x b1=x c1=y c2=":            "x",
		"a1=x b1=x c1=y c2=x d1=":       "x",
		"a1=x b1=x c1=y c2= d1=y d2=":   "",
		"a1=x b1=x c1=y d1=z":           "x",
		"a1=x b1=x c1=x c2= d1=y d2=y ": "x",
	} {
		var poll Poll[struct{}]
		var awaited []string
		for claim := range strings.FieldsSeq(claims) {
			executor, answer, _ := strings.Cut(claim, "=")
			if answer == "" {
				awaited = append(awaited, executor[:1])
				continue
			}
			poll.Add(Claim[struct{}]{Executor: executor, Variant: executor[:1], Answer: []byte(answer)})
		}
		first, _, found := poll.Verdict(awaited)
		if string(first.Answer) != want || found != (want != "") {
			t.Errorf("of %s the verdict is %q, want %q", claims, first.Answer, want)
		}
	}
}
