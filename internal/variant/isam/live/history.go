package live

import (
	"iter"
	"sort"

	"ledgerline/internal/variant/isam/warm"
)

const (
	historyChains = 1 << 12
	leastImages   = 16
)

// serial numbers a table's images, from 1.
type serial uint64

// history has an image of each row that a round changed, for the rounds that are not forgotten. Its zero value is empty.
//
// The images after forgotten, through newest, are in ring, in ascending order of epochs. Those after
// earlier are of the newest round. Each is in one chain, by its key's tag, which runs from new to old.
type history[K, V comparable] struct {
	// ring has a length that is 0 or a power of two.
	ring                       []image[K, V]
	forgotten, earlier, newest serial
	// epoch is that of the newest round.
	epoch  Epoch
	chains *[historyChains]serial
}

type image[K, V comparable] struct {
	epoch         Epoch
	older         serial
	key           K
	before, after V
}

func (h *history[K, V]) at(s serial) *image[K, V] { return &h.ring[s&serial(len(h.ring)-1)] }

// remember notes a change. Epochs do not fall, unless all has been forgotten.
func (h *history[K, V]) remember(epoch Epoch, key K, tag uint32, before, after V) {
	if h.chains == nil {
		h.chains = new([historyChains]serial)
	}
	if epoch != h.epoch {
		h.epoch = epoch
		h.earlier = h.newest
	}
	chain := &h.chains[tag%historyChains]
	for s := *chain; s > h.earlier; s = h.at(s).older {
		if h.at(s).key == key {
			h.at(s).after = after
			return
		}
	}
	if int(h.newest-h.forgotten) == len(h.ring) {
		h.resize(max(2*len(h.ring), leastImages))
	}
	h.newest++
	*h.at(h.newest) = image[K, V]{epoch, *chain, key, before, after}
	*chain = h.newest
	// The ring is too long to stay in the processor's caches.
	warm.Object(h.at(h.newest + leastImages/2))
}

func (h *history[K, V]) resize(images int) {
	old := *h
	h.ring = make([]image[K, V], images)
	for s := h.forgotten + 1; s <= h.newest; s++ {
		*h.at(s) = *old.at(s)
	}
}

// rewind takes a row's latest value, and returns the one that it had at an epoch.
func (h *history[K, V]) rewind(epoch Epoch, key K, tag uint32, value V) V {
	if h.epoch <= epoch {
		return value
	}
	for s := h.chains[tag%historyChains]; s > h.forgotten && h.at(s).epoch > epoch; s = h.at(s).older {
		if h.at(s).key == key {
			value = h.at(s).before
		}
	}
	return value
}

// after yields the images that follow one.
func (h *history[K, V]) after(from serial) iter.Seq[*image[K, V]] {
	return func(yield func(*image[K, V]) bool) {
		for s := from + 1; s <= h.newest; s++ {
			if !yield(h.at(s)) {
				return
			}
		}
	}
}

// forget leaves the images where they are, to be overwritten, unless most of the ring is unused.
func (h *history[K, V]) forget(through Epoch) {
	kept := int(h.newest - h.forgotten)
	h.forgotten += serial(sort.Search(kept, func(i int) bool { return h.at(h.forgotten+1+serial(i)).epoch > through }))
	if h.forgotten == h.newest {
		h.epoch = 0
	}
	if len(h.ring) > max(8*kept, leastImages) {
		h.resize(len(h.ring) / 2)
	}
}
