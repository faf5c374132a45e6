package gateway

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A handshake costs about a millisecond. When another gateway dies and its clients
// arrive all at once, these leave half of each core to those who are here already.
const (
	handshakesPerCoreSecond = 500
	handshakeBurst          = 32
	// Each of a handshake limiter's two crowds holds as many as can have their turns in waitingSeconds, up to maxWaiting.
	waitingSeconds = 5
	maxWaiting     = 8192
	// A hello of more than shortHelloBytes takes several times the memory, and may join only a crowd of under maxWaitingLong.
	shortHelloBytes = 4 << 10
	maxWaitingLong  = 2048
)

var errCrowded = errors.New("too many handshakes are waiting")

// handshakeLimiter rations the handshakes of callers who have said hello, so one who sends nothing
// uses up nothing. Turns alternate between those who showed the cluster's pass and those
// who did not, and then go round their hosts. A flood thus waits behind itself.
type handshakeLimiter struct {
	turns *rate.Limiter

	mu     sync.Mutex
	crowds [2]hosts
	// next is the crowd whose turn it is, and turning says that a goroutine gives turns.
	next    int
	turning bool
}

// hosts are the callers of one crowd. Each is told once whether it may go on.
type hosts struct {
	// order has the hosts that are in waiting, the next one first.
	order   []string
	waiting map[string][]chan<- bool
	count   int
	room    int
	// greediest had at least as many waiting as the host that joined last.
	greediest string
}

func newHandshakeLimiter(cores int) *handshakeLimiter {
	perSecond := handshakesPerCoreSecond * cores
	t := &handshakeLimiter{turns: rate.NewLimiter(rate.Limit(perSecond), handshakeBurst)}
	for i := range t.crowds {
		t.crowds[i].room = min(waitingSeconds*perSecond, maxWaiting)
		t.crowds[i].waiting = map[string][]chan<- bool{}
	}
	return t
}

// await returns when it is the caller's turn, or when it has lost its place.
func (t *handshakeLimiter) await(host string, hasPass bool, helloBytes int) error {
	verdict := make(chan bool, 1)
	crowd := &t.crowds[0]
	if hasPass {
		crowd = &t.crowds[1]
	}
	t.mu.Lock()
	if helloBytes > shortHelloBytes && crowd.count >= maxWaitingLong {
		t.mu.Unlock()
		return errCrowded
	}
	crowd.join(host, verdict)
	if !t.turning {
		t.turning = true
		go t.turn()
	}
	t.mu.Unlock()
	if !<-verdict {
		return errCrowded
	}
	return nil
}

func (t *handshakeLimiter) turn() {
	for more := true; more; {
		time.Sleep(t.turns.Reserve().Delay())
		t.mu.Lock()
		if t.crowds[t.next].count == 0 {
			t.next = 1 - t.next
		}
		t.crowds[t.next].admitNext()
		t.next = 1 - t.next
		more = t.crowds[0].count+t.crowds[1].count > 0
		t.turning = more
		t.mu.Unlock()
	}
}

// join makes room at the cost of a host that has at least as many waiting as the newcomer's.
func (h *hosts) join(host string, verdict chan<- bool) {
	if len(h.waiting[host]) == 0 {
		h.order = append(h.order, host)
	}
	h.waiting[host] = append(h.waiting[host], verdict)
	h.count++
	if len(h.waiting[host]) >= len(h.waiting[h.greediest]) {
		h.greediest = host
	}
	if h.count > h.room && !h.tell(h.greediest, false) {
		h.order = h.order[:len(h.order)-1] // a host that had only one is the newcomer
	}
}

func (h *hosts) admitNext() {
	host := h.order[0]
	h.order = h.order[1:]
	if h.tell(host, true) {
		h.order = append(h.order, host)
	}
}

// tell answers a host's oldest caller, and reports whether the host has more.
func (h *hosts) tell(host string, goOn bool) bool {
	callers := h.waiting[host]
	callers[0] <- goOn
	h.count--
	if len(callers) == 1 {
		delete(h.waiting, host)
		return false
	}
	h.waiting[host] = callers[1:]
	return true
}
