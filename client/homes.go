package client

import (
	"context"
	"strings"
	"sync"
	"time"

	"ledgerline/meta"
)

const (
	// maxHomes bounds the names that a client remembers, and those that it is searching for.
	maxHomes = 1 << 16
	// searchEvery is the least time between searches for one name, so that
	// the requests for a cell that is down do not fall on the others.
	searchEvery = time.Second
)

// memory is a cell that is or was a name's home. The zero memory is true of every name.
type memory struct {
	cell int
	// taken says that something bore the name there, or was about to. A free name may be made anywhere.
	taken bool
	// inode is what bore it, or 0. A name stays in its home for as long as that entry does.
	inode uint64
}

// homes is what a client remembers of top-level names.
type homes struct {
	mu    sync.RWMutex
	cells map[string]memory
	// searches has a channel for each recent search, which is closed when that ends.
	searches map[string]chan struct{}
}

func (h *homes) recall(name string) memory {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.cells[name]
}

func (h *homes) has(name string) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	_, ok := h.cells[name]
	return ok
}

// of returns the index of the cell in which a name is likely to be found, or -1.
func (h *homes) of(name string) int {
	if m := h.recall(name); m.taken {
		return m.cell
	}
	return -1
}

func (h *homes) note(name string, m memory) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cells == nil || len(h.cells) >= maxHomes {
		h.cells = map[string]memory{}
	}
	h.cells[strings.Clone(name)] = m
}

// search asks the other cells for a name whose remembered home is silent, unless they were asked just now.
// The channel is closed once they have answered, and the client remembers the home if one of them is.
func (c *Client) search(name string, silent *cell, as *meta.User) <-chan struct{} {
	h := &c.homes
	h.mu.Lock()
	defer h.mu.Unlock()
	if ended := h.searches[name]; ended != nil {
		return ended
	}
	if h.searches == nil || len(h.searches) >= maxHomes {
		h.searches = map[string]chan struct{}{}
	}
	name = strings.Clone(name)
	ended := make(chan struct{})
	h.searches[name] = ended
	go func() {
		defer close(ended)
		c.askOthers(name, silent, as)
	}()
	time.AfterFunc(searchEvery, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.searches, name)
	})
	return ended
}

func (c *Client) askOthers(name string, silent *cell, as *meta.User) {
	ctx, cancel := context.WithTimeout(context.Background(), searchEvery)
	defer cancel()
	defer c.endTurn(errand{name, true})
	var asking sync.WaitGroup
	for _, other := range c.worthAsking(ctx, name, c.cells()) {
		if other == silent {
			continue
		}
		asking.Go(func() {
			entry, err := attrOf(other.do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: name, As: as}))
			if err != nil {
				return
			}
			if other.showsHome(ctx, name, entry) {
				c.noteHome(name, memory{cell: other.index, taken: true, inode: entry.Inode})
				cancel()
			}
		})
	}
	asking.Wait()
}
