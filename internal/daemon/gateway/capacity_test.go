package gateway

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestOnlyClientsThatComeInMakeAQueue(t *testing.T) {
	c := capacity{most: 1000}
	for range 2 * handshakeBurst {
		c.beginHandshake()
	}
	if c.tick() {
		t.Error("idle sockets pass for a crowd")
	}
	for range handshakeBurst {
		c.establish()
	}
	if !c.tick() {
		t.Error("a crowd is not seen")
	}
	for range node.Second {
		c.tick()
	}
	if c.tick() {
		t.Error("the sockets that a crowd has left pass for one")
	}
}
