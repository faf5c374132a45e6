package blob

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnAnswerThatStallsFails(t *testing.T) {
	defer func(before time.Duration) { stallTime = before }(stallTime)
	stallTime = time.Second
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_ACCESS_KEY_ID", "made-up")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "made-up")
	const giveUp = 30 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "8")
		if r.Method != http.MethodGet {
			return
		}
		_, _ = io.WriteString(w, "half")
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(giveUp):
			t.Error("the reader is still waiting")
		}
	}))
	defer server.Close()
	b, err := openBucket(t.Context(), server.URL+"/bucket")
	if err != nil {
		t.Fatal(err)
	}
	object, err := b.get(t.Context(), "blob")
	if err != nil {
		t.Fatal(err)
	}
	defer object.Close()
	text, err := io.ReadAll(object)
	if err == nil {
		t.Errorf("half an answer was read as %q", text)
	}
}
