package main

import (
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// testRevoke has a user take all the sessions that one name may have, on the real cell in dir.
func testRevoke(t *testing.T, dir string) {
	ctx := t.Context()
	config := issueUser(t, dir, "mallory", "1002")
	mallory, first := openSessionWith(t, config)
	must(first.Mkdir(ctx, "/lair", 0o755))
	must(mallory.Watch(ctx, "/lair", 0))
	sessions := takeAllSessions(t, mallory)
	if len(sessions) > meta.ShareSessions {
		t.Errorf("one name took %d sessions", len(sessions))
	}
	must(exec.Command("ledgerline", "--config", issueUser(t, dir, "bystander", "1003"), "mkdir", "/unharmed").Output())

	certificate := must(client.LoadConfig(config)).Certificate
	must(exec.Command("ledgerline", "cert", "revoke", certificate).Output())
	printed, err := exec.Command("ledgerline", "--config", config, "ls").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "revoked") {
		t.Errorf("the revoked client was told %q, %v", printed, err)
	}
	successor := must(client.Dial(ctx, must(client.LoadConfig(issueUser(t, dir, "mallory", "1002"))), client.Options{}))
	defer successor.Close()
	for _, session := range []uint64{first.ID(), sessions[0], sessions[len(sessions)-1]} {
		_, err := successor.Do(ctx, &meta.Request{Op: meta.OpKeepAlive, Session: session})
		if err != meta.SessionEnded {
			t.Errorf("session %d answers %v", session, err)
		}
	}
	if must(successor.Stat(ctx, "/lair")).Watched {
		t.Error("the name's watch goes on")
	}
	gatewaytest.Eventually(t, "the name has room for a session", func() bool {
		_, err := successor.Do(ctx, &meta.Request{Op: meta.OpOpenSession, TTL: 1000})
		return err == nil
	})
}

// takeAllSessions opens sessions until the cell has no room, and returns them.
func takeAllSessions(t *testing.T, c *client.Client) (sessions []uint64) {
	var mu sync.Mutex
	var takers sync.WaitGroup
	for range 32 {
		takers.Go(func() {
			for range 2 * meta.ShareSessions {
				reply, err := c.Do(t.Context(), &meta.Request{Op: meta.OpOpenSession, TTL: uint32(time.Hour.Milliseconds())})
				if err == meta.NoSpace {
					return
				}
				if err == nil {
					mu.Lock()
					sessions = append(sessions, reply.Session)
					mu.Unlock()
				}
			}
			t.Error("the cell never said that the name had enough")
		})
	}
	takers.Wait()
	return sessions
}
