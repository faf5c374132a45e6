package process

import (
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// tcpEstablished is the state of a socket that still has an owner. A closed one is listed as root's.
const tcpEstablished = 1

// socketLooks allows for a list that skips a socket while others come and go.
const socketLooks = 3

// forOwner serves only root and this process's user. A profile or a trace slows the node, which no other user may do at will.
func forOwner(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		uid, known := userOf(r)
		for looks := 1; !known && looks < socketLooks; looks++ {
			uid, known = userOf(r)
		}
		if !known || uid != 0 && uid != os.Geteuid() {
			http.Error(w, "this is only for root and the node's own user, on its machine", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// userOf finds the other end of a request's connection among this machine's sockets.
func userOf(r *http.Request) (uid int, known bool) {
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
