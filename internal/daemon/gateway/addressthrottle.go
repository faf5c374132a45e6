package gateway

import (
	"errors"
	"maps"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A name is known only once its handshake has been paid for. So when a user in company
// makes too many, it is the user's address whose next handshakes must wait.
const (
	userHandshakesPerSecond = 50
	userHandshakeBurst      = 32
	// All such addresses together get slowHandshakesPerSecond, until slowTime after the last one too many.
	slowHandshakesPerSecond = 100
	slowTime                = 2 * time.Second
	// maxThrottle is the longest wait, and is well within handshakeTime.
	maxThrottle = 5 * time.Second
)

// addressThrottle is where connections from those addresses wait.
type addressThrottle struct {
	turns *rate.Limiter

	mu sync.Mutex
	// slowUntil is by host.
	slowUntil map[string]time.Time
}

func newAddressThrottle() *addressThrottle {
	return &addressThrottle{turns: rate.NewLimiter(slowHandshakesPerSecond, 1), slowUntil: map[string]time.Time{}}
}

func hostOf(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}

func (p *addressThrottle) slow(address net.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.slowUntil, func(_ string, until time.Time) bool { return now.After(until) })
	p.slowUntil[hostOf(address)] = now.Add(slowTime)
}

func (p *addressThrottle) isSlow(address net.Addr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.slowUntil[hostOf(address)])
}

// await returns when a connection may shake hands. One that never may is kept
// waiting too, or its client would come straight back.
func (p *addressThrottle) await(address net.Addr) error {
	if !p.isSlow(address) {
		return nil
	}
	turn := p.turns.Reserve()
	if turn.Delay() > maxThrottle {
		turn.Cancel()
		time.Sleep(slowTime)
		return errors.New("too many handshakes come from " + hostOf(address))
	}
	time.Sleep(turn.Delay())
	return nil
}
