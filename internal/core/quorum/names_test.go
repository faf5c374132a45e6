package quorum

import "testing"

func TestAFormerNameAndItsCurrentOneAreNoMajority(t *testing.T) {
	for former, current := range map[string]string{"pebble": "lsm", "bolt": "btree", "sqlite": "isam", "badger": "pagelog"} {
		var poll Poll[struct{}]
		poll.Add(Claim[struct{}]{Executor: "e1", Variant: former, Answer: []byte("x")})
		poll.Add(Claim[struct{}]{Executor: "e2", Variant: current, Answer: []byte("x")})
		if _, _, found := poll.Majority(); found {
			t.Errorf("%s and %s are a majority", former, current)
		}
		poll.Add(Claim[struct{}]{Executor: "e3", Variant: "another", Answer: []byte("x")})
		if _, _, found := poll.Majority(); !found {
			t.Errorf("%s and another variant are no majority", former)
		}
	}
}
