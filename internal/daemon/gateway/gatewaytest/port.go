package gatewaytest

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// reserveAddress returns a loopback address whose port Linux gives to no other program until the test ends, not even while
// its gateway is down. A socket that is bound and does not listen keeps the port, lets a listener in, and refuses connections.
func reserveAddress(t testing.TB) string {
	fd := Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(fd) })
	Must(0, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	Must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	return fmt.Sprint("127.0.0.1:", Must(unix.Getsockname(fd)).(*unix.SockaddrInet4).Port)
}
