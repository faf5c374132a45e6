package process

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ledgerline/internal/daemon/localuser"
	"ledgerline/internal/daemon/trace"
)

// durations run from 16 µs to 4 s.
var durations = prometheus.ExponentialBuckets(16e-6, 2, 19)

var (
	burstSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "ledgerline_loop_burst_seconds", Help: "Time that the actor spent on one burst of events.", Buckets: durations,
	})
	jobSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ledgerline_worker_job_seconds", Help: "Time that a worker spent on one job.", Buckets: durations,
	}, []string{"worker"})
)

func newMux(l *loop) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", l.serveHealth)
	mux.Handle("GET "+trace.Path, forOwner(&l.overheard.trace))
	mux.Handle("/debug/pprof/", forOwner(http.HandlerFunc(pprof.Index)))
	mux.Handle("/debug/pprof/profile", forOwner(http.HandlerFunc(pprof.Profile)))
	mux.Handle("/debug/pprof/trace", forOwner(http.HandlerFunc(pprof.Trace)))
	return mux
}

// forOwner serves only root and this process's user. A profile or a trace slows the node, which no other user may do at will.
func forOwner(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isFromOwner(r) {
			http.Error(w, "this is only for root and the node's own user, on its machine", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ownersConn is the key of a *bool in a connection's context, which says that the owner is known to have made it.
type ownersConn struct{}

// isFromOwner asks once for each connection, since that reads the list of all the machine's sockets.
func isFromOwner(r *http.Request) bool {
	isOwners := r.Context().Value(ownersConn{}).(*bool)
	if !*isOwners {
		uid, known := localuser.Of(r)
		*isOwners = known && (uid == 0 || uid == os.Geteuid())
	}
	return *isOwners
}

func serveHTTP(listener net.Listener, mux *http.ServeMux) error {
	server := http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, ownersConn{}, new(bool))
	}
	return server.Serve(listener)
}

// serveHealth answers when the loop has turned. A node that is still reading
// its data answers at once: killing it would only make it start over.
func (l *loop) serveHealth(w http.ResponseWriter, r *http.Request) {
	if !l.running.Load() {
		io.WriteString(w, "starting\n")
		return
	}
	turned := make(chan struct{})
	select {
	case l.posts <- func() { close(turned) }:
		nudge(l.called)
	case <-r.Context().Done():
	}
	select {
	case <-turned:
		io.WriteString(w, "ok\n")
	case <-r.Context().Done():
		http.Error(w, "the loop is not turning", http.StatusServiceUnavailable)
	}
}
