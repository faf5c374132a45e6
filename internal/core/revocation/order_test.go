package revocation

import (
	"fmt"
	"testing"
)

func TestAFullListTakesAFewRevocationsOfEachAdministrator(t *testing.T) {
	list := make([]string, MaxEntries)
	for i := range leastOrders + 1 {
		added, err := new(Index).Follow(list).Order(nil, fmt.Sprint(i), "admin")
		if (err == nil) != (i < leastOrders) {
			t.Fatalf("revocation %d gave %q, %v", i, added, err)
		}
		list = append(list, added...)
	}
}
