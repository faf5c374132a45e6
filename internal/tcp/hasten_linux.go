package tcp

import "golang.org/x/sys/unix"

func hasten(fd uintptr) {
	if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(maxAckDelay.Microseconds())) == nil {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmit.Microseconds()))
	}
}
