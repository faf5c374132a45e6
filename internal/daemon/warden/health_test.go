package warden

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestANodeIsHungOnlyAfterTenSecondsOfChecksInARow(t *testing.T) {
	t.Parallel()
	if patience := maxUnanswered * checkEvery; patience.Seconds() != 10 {
		t.Errorf("a node is given %v", patience)
	}
	// The first checks fail, as they do while a node starts.
	const starting, healthy = 4, 4
	var checks atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if check := checks.Add(1); check <= starting || check > starting+healthy {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	data := folder(t.TempDir())
	err := watch(t.Context(), server.Listener.Addr().String(), data, data.lastInstance())
	// As the warden's own stall may cost a node one check, so may this test's.
	if failed := checks.Load() - starting - healthy; err != errHung || failed < maxUnanswered-1 || failed > maxUnanswered {
		t.Errorf("after %d failed checks in a row: %v", failed, err)
	}
}
