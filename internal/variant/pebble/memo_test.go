package pebble

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// Items much larger than usual must not pass the budget, and racing puts must not
// give one key another's value.
func TestMemoStaysTrueAndSmall(t *testing.T) {
	const budgetBytes = 64 << 10
	m := newMemo(budgetBytes, 64)
	var users sync.WaitGroup
	for range 3 {
		users.Go(func() {
			for i := range 20_000 {
				k := key{name: fmt.Sprint(i % 3000)}
				want := strings.Repeat(k.name, 100)
				if it := m.get(k); it != nil && it.value() != want || m.put(k, []byte(want)).value() != want {
					t.Errorf("key %s has a wrong value", k.name)
					return
				}
			}
		})
	}
	users.Wait()
	for i := range 20_000 { // a race may have left a label that is not its item's
		m.put(key{name: fmt.Sprint(i)}, make([]byte, 400))
	}
	heldBytes := 0
	for i := range m.buckets {
		for way := range memoWays {
			if it := m.buckets[i][way].item.Load(); it != nil {
				heldBytes += it.sizeBytes()
			}
		}
	}
	if heldBytes == 0 || heldBytes > budgetBytes {
		t.Errorf("the memo holds %d bytes; its budget is %d", heldBytes, budgetBytes)
	}
}
