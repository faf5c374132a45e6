package rules

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// fileEvery is how many births may wait before a goroutine is woken for them. It bounds what a scan may have to file.
const fileEvery = 256

// births are the keys that rounds have made and the store may lack, in order. They are all that a scan needs beside the
// store and the history's hash chains. Keeping order costs several misses of the processor's cache, so the serial stage
// only queues them. They are filed in the background, or by a scan that cannot wait for that.
type births struct {
	tables [tableCount]nursery
	// noted has the births of each table that have not been queued, and unannounced counts those since work was last signalled.
	// These are the serial stage's.
	noted       [tableCount][]birth
	unannounced int

	forgettable atomic.Uint64
	work        chan struct{}
	background  sync.WaitGroup
}

type birth struct {
	key     string
	version version
}

// nursery is the births of one table.
type nursery struct {
	// filed has the version of each key's latest birth.
	filed shelf.Shelf
	// unfiled counts the births that are queued or being filed.
	unfiled atomic.Int64

	// fileMu is held while filing. It is taken before queueMu.
	fileMu, queueMu sync.Mutex
	queued, filing  []birth
}

func newBirths() *births {
	b := &births{work: make(chan struct{}, 1)}
	b.background.Go(b.tend)
	return b
}

func (b *births) stop() {
	close(b.work)
	b.background.Wait()
}

func (b *births) note(key string, round version) {
	b.noted[key[0]] = append(b.noted[key[0]], birth{key, round})
}

// queue shows others the births that have been noted in a table.
func (b *births) queue(table byte) {
	noted := b.noted[table]
	if len(noted) == 0 {
		return
	}
	n := &b.tables[table]
	n.queueMu.Lock()
	defer n.queueMu.Unlock()
	n.queued = append(n.queued, noted...)
	n.unfiled.Add(int64(len(noted)))
	b.unannounced += len(noted)
	clear(noted)
	b.noted[table] = noted[:0]
}

func (b *births) endRound() {
	for _, table := range []byte(scannedTables) {
		b.queue(table)
	}
	if b.unannounced >= fileEvery {
		b.signal()
	}
}

func (b *births) forget(through version) {
	if version(b.forgettable.Load()) != through {
		b.forgettable.Store(uint64(through))
		b.signal()
	}
}

func (b *births) signal() {
	b.unannounced = 0
	select {
	case b.work <- struct{}{}:
	default:
	}
}

// in returns the births of a table, with all that have been queued.
func (b *births) in(table byte) *shelf.Shelf {
	n := &b.tables[table]
	if n.unfiled.Load() > 0 {
		n.file()
	}
	return &n.filed
}

func (n *nursery) file() {
	n.fileMu.Lock()
	defer n.fileMu.Unlock()
	n.queueMu.Lock()
	n.queued, n.filing = n.filing[:0], n.queued
	n.queueMu.Unlock()
	var value [8]byte
	for _, born := range n.filing {
		binary.BigEndian.PutUint64(value[:], uint64(born.version))
		n.filed.Put(born.key, text.Of(value[:]))
	}
	clear(n.filing)
	n.unfiled.Add(-int64(len(n.filing)))
}

func (b *births) tend() {
	var forgotten uint64
	for range b.work {
		through := b.forgettable.Load()
		for _, table := range []byte(scannedTables) {
			filed := b.in(table)
			if through != forgotten {
				filed.RemoveWhere(func(value string) bool { return text.Number(value) <= through })
			}
		}
		forgotten = through
	}
}
