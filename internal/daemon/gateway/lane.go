package gateway

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/nonblock"
)

// lane reads and writes many bare connections, with one goroutine for each direction.
//
// A goroutine for each connection would do, were it not for the collector: while
// that marks, every goroutine that allocates at all must first help with a fixed
// amount, and thousands of them then leave no time for requests.
type lane struct {
	// poll is an epoll instance, for which Go's own poller waits.
	poll   *os.File
	pollFD int
	loop   Loop
	filled chan struct{}
	closed chan struct{}

	mu sync.Mutex
	// members are known by numbers that are never used again, unlike descriptors.
	members map[uint64]*bare
	// due have something to send. None is listed twice.
	due []*bare
}

// lanes deals out connections in turn.
type lanes struct {
	all   []*lane
	dealt atomic.Uint64
}

func openLanes(loop Loop, post func(func())) (*lanes, error) {
	if loop == nil {
		loop = postingLoop(post)
	}
	opened := new(lanes)
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		l, err := openLane(loop)
		if err != nil {
			opened.close()
			return nil, fmt.Errorf("making a poller: %w", err)
		}
		opened.all = append(opened.all, l)
	}
	return opened, nil
}

func (l *lanes) next() (_ *lane, number uint64) {
	number = l.dealt.Add(1)
	return l.all[number%uint64(len(l.all))], number
}

// close hangs up on every member. No other may be about to join.
func (l *lanes) close() {
	for _, lane := range l.all {
		for _, b := range lane.everyone() {
			b.hangUp()
		}
		close(lane.closed)
		_ = lane.poll.Close()
	}
}

// finish has each member end once it has been answered, and returns how many have yet to.
func (l *lanes) finish(why error) (members int) {
	for _, lane := range l.all {
		for _, b := range lane.everyone() {
			b.outbox.finish(why)
			members++
		}
	}
	return members
}

func openLane(loop Loop) (*lane, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	l := &lane{
		poll: os.NewFile(uintptr(fd), "epoll"), pollFD: fd, loop: loop,
		filled: make(chan struct{}, 1), closed: make(chan struct{}), members: map[uint64]*bare{},
	}
	go l.keepReading()
	go l.keepSending()
	return l, nil
}

func (l *lane) join(b *bare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members[b.number] = b
}

func (l *lane) leave(b *bare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.members, b.number)
}

func (l *lane) member(event unix.EpollEvent) *bare {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.members[uint64(uint32(event.Pad))<<32|uint64(uint32(event.Fd))]
}

func (l *lane) everyone() []*bare {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.members))
}

// listen gives a member a turn whenever it has bytes to read, until ignore.
// The lock hands the member's reading over to the lane's goroutine.
func (l *lane) listen(b *bare) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.change(b, unix.EPOLL_CTL_ADD)
}

func (l *lane) ignore(b *bare) { _ = l.change(b, unix.EPOLL_CTL_DEL) }

func (l *lane) change(b *bare, operation int) error {
	return b.socket.control(func(fd int) error {
		return unix.EpollCtl(l.pollFD, operation, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(b.number), Pad: int32(b.number >> 32)})
	})
}

func (l *lane) keepReading() {
	var events [128]unix.EpollEvent
	var count int
	look := func(fd uintptr) bool {
		var err error
		count, err = nonblock.Events(int(fd), events[:])
		return count > 0 || err == unix.EINTR
	}
	for poll, err := l.poll.SyscallConn(); err == nil && poll.Read(look) == nil; {
		for _, event := range events[:count] {
			if b := l.member(event); b != nil {
				b.takeTurn()
			}
		}
		l.loop.Serve()
	}
}

func (l *lane) schedule(b *bare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due = append(l.due, b); len(l.due) == 1 {
		signal(l.filled)
	}
}

func (l *lane) keepSending() {
	checks := time.NewTicker(probeTime)
	defer checks.Stop()
	for due := []*bare(nil); ; clear(due) {
		select {
		case <-l.closed:
			return
		case <-checks.C:
			l.checkSilences()
		case <-l.filled:
		}
		l.mu.Lock()
		l.due, due = due[:0], l.due
		l.mu.Unlock()
		for _, b := range due {
			b.sendAtOnce()
		}
	}
}

func (l *lane) checkSilences() {
	for _, b := range l.everyone() {
		b.checkSilence()
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
