package gateway

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sys/unix"

	"ledgerline/api"
	"ledgerline/internal/core/node"
)

// ownDescriptors are kept from clients, so that the gateway can always link to its cell again.
const ownDescriptors = 128

var (
	errFull          = errors.New("the gateway has no room for a connection")
	errNoRoomToSpare = errors.New("the gateway has no room for a spare connection")
)

// capacity shares out the gateway's descriptors, so that no client's spare connection keeps out another's only one.
// Spares are let in until it is three quarters full. At seven eighths it is crowded, and asks for them back.
// Only a client knows which of its connections it can do without, so the gateway closes none.
type capacity struct {
	mu   sync.Mutex
	most int
	// shaking and established count the clients' sockets, during their handshakes and after them.
	shaking, established int
	crowded              bool
	// arrivals is about how many were established in the last second.
	arrivals float64
}

// mostConnections is what the process's limit on open files leaves for clients.
func mostConnections() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only on a bad argument
	files := int(min(limit.Cur, math.MaxInt32))
	return max(files-ownDescriptors, files/2)
}

func (c *capacity) mostWithSpares() int { return c.most - c.most/4 }

// beginHandshake counts a new socket, if there is room for it.
func (c *capacity) beginHandshake() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shaking+c.established >= c.most {
		return false
	}
	c.shaking++
	return true
}

func (c *capacity) endHandshake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shaking--
}

// tick reports whether a crowd of clients is coming in. Anybody can open sockets, but only a certificate ends a handshake.
func (c *capacity) tick() (hasQueue bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrivals -= c.arrivals / float64(node.Second)
	return c.shaking > handshakeBurst && c.arrivals > handshakeBurst/2
}

// establish counts a connection, and reports whether it has made the gateway crowded.
func (c *capacity) establish() (crowds bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.established++
	c.arrivals++
	crowds = !c.crowded && c.established >= c.most-c.most/8
	c.crowded = c.crowded || crowds
	return crowds
}

// end undoes establish.
func (c *capacity) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.established--
	c.crowded = c.crowded && c.established >= c.mostWithSpares()
}

func (c *capacity) hasRoomToSpare() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shaking+c.established <= c.mostWithSpares()
}

func (c *capacity) isCrowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.crowded
}

func (c *capacity) use() (established, most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.established, c.most
}

func (c *capacity) alarms(gateway string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.established < c.mostWithSpares() {
		return nil
	}
	return []string{fmt.Sprintf("gateway %s is short of connections, and takes no spares: it has %d, and its limit on open files allows %d", gateway, c.established, c.most)}
}

func (g *gateway) askForSpares() {
	for _, lane := range g.lanes.all {
		for _, b := range lane.everyone() {
			b.tellCrowded()
		}
	}
}

func (b *bare) tellCrowded() {
	b.write(api.KindCrowded, nil)
	b.wake()
}
