// Package tcp fits connections to a service whose p99 is a few milliseconds.
package tcp

import (
	"net"
	"syscall"
	"time"
)

// Linux waits at least 200 ms before it sends a lost packet again, and on the
// path of every request that one wait is the p99 of a whole window. The timeout
// still grows with the measured round trip, so a slow network is not hurt.
// Acknowledgements must come sooner, or every quiet moment would look like loss.
const (
	minRetransmit = 20 * time.Millisecond
	maxAckDelay   = 10 * time.Millisecond
)

// Hasten shortens a connection's wait for a lost packet, where the kernel lets
// it (Linux 6.15 and later), and returns the connection.
func Hasten(conn net.Conn) net.Conn {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(hasten) // it fails only on a closed connection
		}
	}
	return conn
}
