package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// bucketAt returns a bucket on loopback, whose handler gets every request after those that open it.
func bucketAt(t *testing.T, handler http.HandlerFunc) *bucket {
	forgetCredentials(t)
	t.Setenv("AWS_REGION", "us-east-1")
	var opened atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if opened.Load() {
			handler(w, r)
		}
	}))
	t.Cleanup(server.Close)
	b, err := openBucket(t.Context(), server.URL+"/bucket")
	if err != nil {
		t.Fatal(err)
	}
	opened.Store(true)
	return b
}

func shortenStalls(t *testing.T) {
	before := stallTime
	t.Cleanup(func() { stallTime = before })
	stallTime = 150 * time.Millisecond
}

func stall(t *testing.T, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	select {
	case <-r.Context().Done():
	case <-time.After(30 * time.Second):
		t.Error("the caller is still waiting")
	}
}

func TestAnAnswerThatStallsFails(t *testing.T) {
	b := bucketAt(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "8")
		_, _ = io.WriteString(w, "half")
		w.(http.Flusher).Flush()
		stall(t, r)
	})
	shortenStalls(t)
	object, err := b.get(t.Context(), "blob")
	if err == nil {
		defer object.Close()
		_, err = io.ReadAll(object)
	}
	if !errors.Is(err, errStalled) {
		t.Errorf("half an answer gave %v", err)
	}
}

func TestEveryRequestThatStallsFailsAfterTwoTries(t *testing.T) {
	ctx := t.Context()
	zeros := func(size int64) *io.SectionReader {
		return io.NewSectionReader(strings.NewReader(string(make([]byte, size))), 0, size)
	}
	for name, call := range map[string]func(*bucket) error{
		"find":         func(b *bucket) error { return b.find(ctx, "blob") },
		"put":          func(b *bucket) error { return b.put(ctx, "blob", zeros(1)) },
		"put in parts": func(b *bucket) error { return b.put(ctx, "blob", zeros(minPartBytes)) },
		"get":          func(b *bucket) error { return failureOf(b.get(ctx, "blob")) },
		"remove":       func(b *bucket) error { return b.remove(ctx, "blob") },
		"remove many":  func(b *bucket) error { return b.removeMany(ctx, []string{"blob"}) },
		"purge":        func(b *bucket) error { return b.purge(ctx, "blob") },
		"list":         func(b *bucket) error { return failureOf(namesIn(b.list(ctx, "folder"))) },
		"list all":     func(b *bucket) error { return failureOf(namesIn(b.listAll(ctx, "folder"))) },
		"uploads":      func(b *bucket) error { return b.eachUpload(ctx, "folder", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var tries atomic.Int64
			b := bucketAt(t, func(_ http.ResponseWriter, r *http.Request) {
				tries.Add(1)
				stall(t, r)
			})
			shortenStalls(t)
			if err := call(b); !errors.Is(err, errStalled) || tries.Load() > 2 {
				t.Errorf("got %v after %d tries", err, tries.Load())
			}
		})
	}
}

func failureOf[T any](_ T, err error) error { return err }

func namesIn(listing iter.Seq2[string, error]) (names []string, err error) {
	for name, err := range listing {
		if err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

// The clock is a pretend one, so the times are exact.
func TestOneLimitCoversAllTriesWithoutProgress(t *testing.T) {
	hang := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	trickle := func(w *watchdog) {
		for range 100 {
			time.Sleep(time.Second)
			w.count(1)
		}
	}
	for name, c := range map[string]struct {
		try   func(ctx context.Context, w *watchdog, first bool) error
		want  error
		takes time.Duration
	}{
		"silence": {func(ctx context.Context, _ *watchdog, _ bool) error { return hang(ctx) }, errStalled, 30 * time.Second},
		"an answer that is lost in silence": {func(ctx context.Context, _ *watchdog, first bool) error {
			if first {
				return hang(ctx)
			}
			return nil
		}, nil, 10 * time.Second},
		"a slow upload that is sent twice": {func(ctx context.Context, w *watchdog, first bool) error {
			trickle(w)
			if first {
				return io.ErrUnexpectedEOF
			}
			return ctx.Err()
		}, nil, 200 * time.Second},
		"a slow receiver": {func(ctx context.Context, w *watchdog, _ bool) error {
			w.advance(func() { time.Sleep(time.Hour) })
			return ctx.Err()
		}, nil, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, began, tries := newWatchdog(), time.Now(), 0
			err := w.persist(t.Context(), func(ctx context.Context) error {
				tries++
				return c.try(ctx, w, tries == 1)
			})
			if took := time.Since(began).Truncate(time.Second); err != c.want || took != c.takes {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}

func TestAListingIsWholeOrFails(t *testing.T) {
	var struck atomic.Bool
	b := bucketAt(t, func(w http.ResponseWriter, r *http.Request) {
		const page = "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>next</NextContinuationToken><Contents><Key>%s</Key></Contents></ListBucketResult>"
		switch {
		case !r.URL.Query().Has("continuation-token"):
			fmt.Fprintf(w, page, true, "folder/a")
		case struck.CompareAndSwap(false, true):
			w.WriteHeader(http.StatusBadGateway)
		default:
			fmt.Fprintf(w, page, false, "folder/b")
		}
	})
	if names, err := namesIn(b.list(t.Context(), "folder")); err != nil || !slices.Equal(names, []string{"folder/a", "folder/b"}) {
		t.Errorf("a listing with a fault between its pages gave %v, %v", names, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last error
	for _, last = range b.list(ctx, "folder") {
		cancel()
	}
	if !errors.Is(last, context.Canceled) {
		t.Errorf("a listing that was cancelled between its pages ended with %v", last)
	}
}

func TestTheTimeInWhichAProcessWasStoppedIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop := stallTime + 2*time.Second
		err := persist(t.Context(), func(ctx context.Context) error {
			time.Sleep(stop)
			stop = 0
			return ctx.Err()
		})
		if err != nil {
			t.Error(err)
		}
	})
}
