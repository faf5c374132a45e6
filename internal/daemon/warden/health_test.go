package warden

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedNode answers a check with no network, if the check's context has a script under this key.
// So a test can use a simulated clock, by which no check is ever late.
type scriptedNode struct{}

func init() { checker.RegisterProtocol("http", scriptedNode{}) }

func (key scriptedNode) RoundTrip(r *http.Request) (*http.Response, error) {
	status, isScripted := r.Context().Value(key).(func() int)
	if !isScripted {
		return nil, http.ErrSkipAltProtocol
	}
	return &http.Response{StatusCode: status(), Body: http.NoBody}, nil
}

func TestANodeIsHungOnlyAfterTenSecondsOfChecksInARow(t *testing.T) {
	data := folder(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		// The first checks fail, as they do while a node starts.
		const starting, healthy = 4, 4
		checks, answered := 0, time.Now()
		script := func() int {
			checks++
			if checks <= starting || checks > starting+healthy {
				return http.StatusServiceUnavailable
			}
			answered = time.Now()
			return http.StatusOK
		}
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), scriptedNode{}, script), time.Minute)
		defer cancel()
		err := watch(ctx, "127.0.0.1:0", data, data.lastInstance())
		failed, waited := checks-starting-healthy, time.Since(answered)
		if err != errHung || failed != maxUnanswered || waited != 10*time.Second {
			t.Errorf("after %d failed checks in a row, which took %v: %v", failed, waited, err)
		}
	})
}
