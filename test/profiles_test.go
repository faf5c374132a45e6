package test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// socketOf makes a socket that belongs to a user. Its thread must not end, since a process that it has started would end too.
func socketOf(uid int, address string) (conn net.Conn, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Setfsuid(uid) // it reports no failure
		if now, _ := unix.SetfsuidRetUid(uid); now != uid {
			err = os.ErrPermission
			return
		}
		conn, err = net.Dial("tcp", address)
		_ = unix.Setfsuid(os.Geteuid())
	}()
	<-done
	return conn, err
}

func TestOnlyANodesOwnerMayProfileIt(t *testing.T) {
	const stranger = 4321
	r := start(t, noStandbys)
	r.abandon()
	nodes := r.awaitWhole().Nodes
	expect := func(uid int, path string, want int) {
		web := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return socketOf(uid, address)
		}}}
		for _, n := range nodes {
			reply, err := web.Get("http://" + n.MetricsAddress + path)
			if uid == stranger && errors.Is(err, os.ErrPermission) {
				t.Skip("it takes root to be another user")
			}
			r.must(err)
			reply.Body.Close()
			if reply.StatusCode != want {
				t.Errorf("%s answers uid %d's request for %s with %s", n.ID, uid, path, reply.Status)
			}
		}
	}
	expect(os.Geteuid(), "/debug/pprof/heap", http.StatusOK)
	expect(stranger, "/metrics", http.StatusOK)
	expect(stranger, "/debug/pprof/heap?gc=1", http.StatusForbidden)
	expect(stranger, "/debug/messages", http.StatusForbidden)
}
