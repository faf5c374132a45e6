package gateway

import (
	"container/list"
	"sync"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/wire"
)

const (
	// noticeSilence is several times the longest gap between notices in a cell that works.
	noticeSilence = time.Second
	// Streams are also woken in turn: each blindTurn while notices may have been missed, and
	// otherwise each idleTurn, for what changes no feed, such as the mode of a directory above.
	blindTurn = time.Second / 2000
	idleTurn  = time.Second / 10
)

// watchers decides when a Watch stream that has caught up asks for changes again (package notice).
type watchers struct {
	// These belong to the actor.
	notices notice.Reader
	// Notices are relied on until trustedUntil, and unwoken streams have yet to be woken since some were missed.
	trustedUntil time.Duration
	unwoken      int
	// The turns before turnedAt have been taken.
	turnedAt time.Duration

	mu sync.Mutex
	// turns holds each *watcher, the next to be woken first.
	turns list.List
	byDir map[uint64]map[*watcher]struct{}
}

// watcher is one stream. Its bell holds a value if its feed may have changed since that was last taken.
type watcher struct{ bell chan struct{} }

// join returns a stream's bell, and a function to call when the stream ends.
func (ws *watchers) join(dir uint64) (bell <-chan struct{}, leave func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := &watcher{bell: make(chan struct{}, 1)}
	if ws.byDir == nil {
		ws.byDir = map[uint64]map[*watcher]struct{}{}
	}
	if ws.byDir[dir] == nil {
		ws.byDir[dir] = map[*watcher]struct{}{}
	}
	ws.byDir[dir][w] = struct{}{}
	turn := ws.turns.PushBack(w)
	return w.bell, func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		ws.turns.Remove(turn)
		delete(ws.byDir[dir], w)
		if len(ws.byDir[dir]) == 0 {
			delete(ws.byDir, dir)
		}
	}
}

func (ws *watchers) hear(from *node.Peer, n *wire.Notice, now time.Duration) {
	believed, gap := ws.notices.Hear(from, n)
	if !believed {
		return
	}
	ws.trustedUntil = now + noticeSilence
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if gap {
		ws.unwoken = ws.turns.Len()
	}
	for _, dir := range n.Directories {
		for w := range ws.byDir[dir] {
			signal(w.bell)
		}
	}
}

// tick wakes the streams whose turn has come.
func (ws *watchers) tick(now time.Duration) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if now >= ws.trustedUntil {
		if ws.trustedUntil != 0 {
			ws.notices.Forget()
		}
		ws.trustedUntil = 0
		ws.unwoken = ws.turns.Len()
	}
	turn := idleTurn
	if ws.unwoken > 0 {
		turn = blindTurn
	}
	due := (now - ws.turnedAt) / turn
	ws.turnedAt += due * turn
	for range min(int(due), ws.turns.Len(), max(ws.unwoken, 1)) {
		next := ws.turns.Front()
		ws.turns.MoveToBack(next)
		signal(next.Value.(*watcher).bell)
		ws.unwoken = max(ws.unwoken-1, 0)
	}
}
