package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Linux waits at least 200 ms before it sends a lost packet again, and on the
// path of every request that one wait is the p99 of a whole window. The timeout
// still grows with the measured round trip, so a slow network is not hurt.
// Acknowledgements must come sooner, or every quiet moment would look like loss.
//
// Clients' connections keep the default: tens of thousands of them, all resending
// early, would turn a full queue into a collapse.
const (
	minRetransmit = 20 * time.Millisecond
	maxAckDelay   = 10 * time.Millisecond
)

// hasten shortens the wait for a lost packet, where the kernel lets it (6.15 and later).
func hasten(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(maxAckDelay.Microseconds())) == nil {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmit.Microseconds()))
			}
		})
	}
}
