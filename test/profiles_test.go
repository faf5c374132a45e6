package test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"regexp"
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

func TestOnlyTheOwnerMayProfileANodeOrReadTheConsole(t *testing.T) {
	const stranger = 4321
	r := start(t, noStandbys)
	r.abandon()
	var nodes []string
	for _, n := range r.awaitWhole().Nodes {
		nodes = append(nodes, n.MetricsAddress)
	}
	printed, err := os.ReadFile(r.Log())
	r.must(err)
	console := regexp.MustCompile(`console: http://(\S+)/`).FindStringSubmatch(string(printed))[1:]
	expect := func(addresses []string, uid int, path string, want int) {
		web := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return socketOf(uid, address)
		}}}
		for _, address := range addresses {
			reply, err := web.Get("http://" + address + path)
			if uid == stranger && errors.Is(err, os.ErrPermission) {
				t.Skip("it takes root to be another user")
			}
			r.must(err)
			reply.Body.Close()
			if reply.StatusCode != want {
				t.Errorf("%s answers uid %d's request for %s with %s", address, uid, path, reply.Status)
			}
		}
	}
	expect(nodes, os.Geteuid(), "/debug/pprof/heap", http.StatusOK)
	expect(nodes, stranger, "/metrics", http.StatusOK)
	expect(nodes, stranger, "/debug/pprof/heap?gc=1", http.StatusForbidden)
	expect(nodes, stranger, "/debug/messages", http.StatusForbidden)
	expect(console, os.Geteuid(), "/state.json", http.StatusOK)
	expect(console, stranger, "/metrics", http.StatusOK)
	expect(console, stranger, "/", http.StatusForbidden)
	expect(console, stranger, "/state.json", http.StatusForbidden)
}
