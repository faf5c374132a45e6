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
