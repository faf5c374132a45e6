package disposal

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

// poolOf makes durable copies from names such as "ax", which is variant a on machine x.
func poolOf(names string) (pool Pool) {
	for _, name := range strings.Fields(names) {
		pool = append(pool, Copy{ID: name, Variant: name[:1], Machine: name[1:], Durable: true})
	}
	return pool
}

var (
	fourVariants  = poolOf("ax ay az bx by cy cz dz dx")
	threeVariants = poolOf("ax ay az bx by bz cx cy cz")
)

// everyState returns the pool with each subset of its copies durable.
func everyState(whole Pool) (states []Pool) {
	for lacking := range 1 << len(whole) {
		state := slices.Clone(whole)
		for i := range state {
			state[i].Durable = lacking>>i&1 == 0
		}
		states = append(states, state)
	}
	return states
}

func survivesTheCoveredFaults(pool Pool) bool {
	for _, liar := range pool {
		for _, lost := range pool {
			left := map[string]bool{}
			for _, c := range pool {
				if c.Durable && c.Variant != liar.Variant && c.Machine != lost.Machine {
					left[c.Variant] = true
				}
			}
			if len(left) < 2 {
				return false
			}
		}
	}
	return true
}

func TestAnOrderIsAcceptedExactlyIfTheCellStillSurvives(t *testing.T) {
	for _, state := range slices.Concat(everyState(fourVariants), everyState(threeVariants)) {
		if !survivesTheCoveredFaults(state) {
			continue
		}
		for i, going := range state {
			after := slices.Clone(state)
			after[i].Durable = false
			err := state.CheckSpare(going.ID)
			if going.Durable && (err == nil) != survivesTheCoveredFaults(after) {
				t.Fatalf("in %v, the answer for %s is: %v", state, going.ID, err)
			}
		}
	}
}

func TestNothingThatAVariantClaimsBarsItsOwnRebuild(t *testing.T) {
	othersAreWhole := func(state Pool, variant string) bool {
		return !slices.ContainsFunc(state, func(c Copy) bool { return c.Variant != variant && !c.Durable })
	}
	for _, state := range slices.Concat(everyState(fourVariants), everyState(threeVariants)) {
		check := state.CheckDistrusted
		if state.has("d") {
			check = state.CheckSpare
		}
		for _, going := range state {
			err := check(going.ID)
			if err != nil && othersAreWhole(state, going.Variant) {
				t.Fatalf("in %v: %v", state, err)
			}
		}
	}
}

func TestSmallPoolsCopiesThatAreDownAndASecondDistrust(t *testing.T) {
	for _, test := range []struct {
		pool, lacking, going string
		check                func(Pool, string) error
		accepted             bool
	}{
		{"ax by cz", "", "ax", Pool.CheckSpare, true},
		{"ax ay by bz cz cx", "", "ax", Pool.CheckSpare, true},
		{"ax ay by bz cz cx", "ax", "by", Pool.CheckSpare, false},
		{"ax ay az bx by bz cx cy cz", "ax ay", "ay", Pool.CheckSpare, false},
		{"ax ay bx by cy cz dz dx", "ax", "bx", Pool.CheckDistrusted, true},
		{"ax ay bx by cy cz dz dx", "ax ay", "bx", Pool.CheckDistrusted, false},
	} {
		pool := poolOf(test.pool)
		for i := range pool {
			pool[i].Durable = !strings.Contains(test.lacking, pool[i].ID)
		}
		err := test.check(pool, test.going)
		if (err == nil) != test.accepted {
			t.Errorf("in %v, the answer for %s is: %v", pool, test.going, err)
		}
	}
}

func TestACopyStaysIfItsNeighboursStoreCouldBeTheLast(t *testing.T) {
	pool := poolOf("ax ax ax by by by cz cz cz")
	for i := range pool {
		pool[i].ID += strconv.Itoa(i % 3)
	}
	pool[0].Durable = false
	err := pool.CheckSpare("cz2")
	if err != nil {
		t.Errorf("a variant's third copy must stay: %v", err)
	}
	err = pool.CheckSpare("ax1")
	if err == nil || !strings.Contains(err.Error(), "the folder of ax2") {
		t.Errorf("the answer for one of a variant's last two copies is: %v", err)
	}
}
