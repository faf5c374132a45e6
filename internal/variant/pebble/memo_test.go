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
				if got, ok := m.get(k); ok && got != want || m.put(k, []byte(want)) != want {
					t.Errorf("key %s has a wrong value", k.name)
					return
				}
			}
		})
	}
	users.Wait()
	heldBytes := 0
	for i := range m.buckets {
		for way := range memoWays {
			heldBytes += m.buckets[i][way].item.Load().sizeBytes()
		}
	}
	if heldBytes == 0 || heldBytes > budgetBytes || int64(heldBytes) != m.sizeBytes.Load() {
		t.Errorf("the memo holds %d bytes and counts %d; its budget is %d", heldBytes, m.sizeBytes.Load(), budgetBytes)
	}
}
