package console

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"ledgerline/internal/daemon/localuser"
)

// minPasswordBytes makes guessing hopeless, so that no lock-out is needed.
const minPasswordBytes = 16

// Lock is what a console needs anywhere but on loopback.
type Lock struct {
	Certificate tls.Certificate
	Password    string
}

// Endpoint is where a console listens. It is on loopback, or it has a lock.
type Endpoint struct {
	listener net.Listener
	lock     *Lock
}

// Listen opens an endpoint. lock may be nil only for a loopback address.
func Listen(address string, lock *Lock) (*Endpoint, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return nil, err
	case lock == nil && !resolved.IP.IsLoopback():
		return nil, fmt.Errorf("%s is not loopback, so it needs TLS and a password; see `ledgerline console --help`", address)
	case lock != nil && len(lock.Password) < minPasswordBytes:
		return nil, fmt.Errorf("the password must have %d characters or more; `openssl rand -hex 16` makes one", minPasswordBytes)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	if lock == nil {
		return &Endpoint{listener: listener}, nil
	}
	return &Endpoint{tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{lock.Certificate}}), lock}, nil
}

// URL is the page's address.
func (d *Endpoint) URL() string {
	if d.lock != nil {
		return "https://" + d.listener.Addr().String() + "/"
	}
	return "http://" + d.listener.Addr().String() + "/"
}

func (d *Endpoint) serve(ctx context.Context, page http.Handler) error {
	server := http.Server{Handler: d.guard(page), ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: time.Minute}
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, admittedKey{}, new(atomic.Bool))
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(d.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (d *Endpoint) guard(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		switch {
		case d.lock == nil && !namesLoopback(r.Host):
			// Another site could otherwise point its own name here, and read the page.
			http.Error(w, "the console answers only to a loopback address", http.StatusForbidden)
		case d.lock == nil && r.URL.Path != metricsPath && !isFromOwner(r):
			// The metrics are only counts, and a scraper runs as a user of its own.
			http.Error(w, "this console is only for root and the user who started it; `ledgerline console` serves one with your own certificate", http.StatusForbidden)
		case d.lock != nil && !d.lock.opens(r):
			w.Header().Set("WWW-Authenticate", `Basic realm="Ledgerline"`)
			http.Error(w, "the console needs its password, with any user name", http.StatusUnauthorized)
		default:
			page.ServeHTTP(w, r)
		}
	})
}

// admittedKey finds whether a connection is known to be the owner's. Looking that up is slow on a machine with many sockets.
type admittedKey struct{}

// isFromOwner admits root, this process's user, and whoever started it with sudo.
func isFromOwner(r *http.Request) bool {
	admitted := r.Context().Value(admittedKey{}).(*atomic.Bool)
	if !admitted.Load() {
		uid, known := localuser.Of(r)
		admitted.Store(known && (uid == 0 || uid == os.Geteuid() || strconv.Itoa(uid) == os.Getenv("SUDO_UID")))
	}
	return admitted.Load()
}

func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

func (l *Lock) opens(r *http.Request) bool {
	_, password, _ := r.BasicAuth()
	given, wanted := sha256.Sum256([]byte(password)), sha256.Sum256([]byte(l.Password))
	return subtle.ConstantTimeCompare(given[:], wanted[:]) == 1
}
