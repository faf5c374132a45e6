package process

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// acceptPause keeps a shortage from spinning the processor.
const acceptPause = 10 * time.Millisecond

// patientListener fails only once it no longer listens. The servers of gRPC and HTTP end at most other errors,
// such as a shortage of memory or of epoll watches, which passes and which another process may have caused.
type patientListener struct {
	net.Listener
	complaints rate.Sometimes
}

func newPatientListener(listener net.Listener) net.Listener {
	return &patientListener{Listener: listener, complaints: rate.Sometimes{Interval: time.Minute}}
}

// Accept implements net.Listener.
func (l *patientListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.EINVAL) {
			return conn, err
		}
		l.complaints.Do(func() { slog.Warn("cannot accept a connection", "error", err) })
		time.Sleep(acceptPause)
	}
}
