// Package localuser tells which user of this machine has made an HTTP request over loopback.
package localuser

import (
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/prometheus/procfs"
)

// tcpEstablished is the state of a socket that still has an owner. A closed one is listed as root's.
const tcpEstablished = 1

// socketLooks allows for a list that skips a socket while others come and go.
const socketLooks = 3

// Of returns the owner of the other end of a request's connection.
func Of(r *http.Request) (uid int, known bool) {
	for looks := 0; !known && looks < socketLooks; looks++ {
		uid, known = look(r)
	}
	return uid, known
}

// look goes once through this machine's sockets.
func look(r *http.Request) (uid int, known bool) {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	to, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !isTCP {
		return 0, false
	}
	own, err := procfs.NewFS("/proc/self")
	if err != nil {
		return 0, false
	}
	//lint:ignore SA1019 An executor may open no netlink socket.
	four, _ := own.NetTCP() // either family may be absent
	//lint:ignore SA1019 An executor may open no netlink socket.
	six, _ := own.NetTCP6()
	for _, socket := range slices.Concat(four, six) {
		begins := socket.LocalAddr.Equal(from.Addr().AsSlice()) && socket.LocalPort == uint64(from.Port())
		ends := socket.RemAddr.Equal(to.IP) && socket.RemPort == uint64(to.Port)
		if begins && ends && socket.St == tcpEstablished {
			return int(socket.UID), true
		}
	}
	return 0, false
}
