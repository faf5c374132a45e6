package live

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// cacheIndex is what follows from the cache records (§21).
type cacheIndex struct {
	timers      numbered[timerID]
	directories numbered[cachedDirectory]
	// bans counts those of each name.
	bans map[string]int
}

// cachedDirectory sums up the cache records that name a directory. It has several recalls only
// while records are being set out of order, so whenever anybody asks, deadlines is that of the one.
type cachedDirectory struct {
	leases, recalls int32
	deadlines       uint64
}

func (t *Tables) followCacheRecord(number uint64, old, value []byte) {
	record := layout.ParseCacheRecord(value)
	t.countCacheRecord(record, +1)
	t.countCacheRecord(layout.ParseCacheRecord(old), -1)
	timer := t.Wheel.move(t.cache.timers.get(number), number, record.Deadline)
	putOrRemove(&t.cache.timers, number, timer)
}

func (t *Tables) countCacheRecord(record layout.CacheRecord, rise int) {
	switch record.Kind {
	case layout.CacheLease:
		t.countByName(string(record.Name), CacheLeases, rise)
	case layout.Ban:
		name := string(record.Name)
		t.cache.bans[name] += rise
		if t.cache.bans[name] == 0 {
			delete(t.cache.bans, name)
		}
	}
	for _, number := range record.Directories {
		if number == 0 {
			break
		}
		directory := t.cache.directories.get(number)
		if record.Kind == layout.CacheLease {
			directory.leases += int32(rise)
		} else {
			directory.recalls += int32(rise)
			directory.deadlines += uint64(rise) * record.Deadline
		}
		putOrRemove(&t.cache.directories, number, directory)
	}
}

// Disturbance is the directories that a write disturbs, and that of the cache lease which it gives up. Zeros stand for none.
type Disturbance struct {
	Directories [layout.MostDisturbed]uint64
	GivenUp     uint64
}

// Add adds a directory, unless it is there.
func (d *Disturbance) Add(directory uint64) {
	at := 0
	for d.Directories[at] != 0 && d.Directories[at] != directory {
		at++
	}
	d.Directories[at] = directory
}

// Blocks reports whether a cache lease stands in a write's way.
func (t *Tables) Blocks(d *Disturbance) bool {
	if t.total[CacheLeases] == 0 {
		return false
	}
	for _, directory := range d.Directories {
		if directory == 0 {
			break
		}
		leases := t.cache.directories.get(directory).leases
		if leases > 1 || leases == 1 && directory != d.GivenUp {
			return true
		}
	}
	return false
}

// IsContended reports whether a directory is in a recall.
func (t *Tables) IsContended(directory uint64) bool {
	return t.cache.directories.get(directory).recalls > 0
}

// IsLate reports whether a directory's cache leases should have ended by a lease time.
func (t *Tables) IsLate(directory, leaseTime uint64) bool {
	cached := t.cache.directories.get(directory)
	return cached.recalls > 0 && cached.deadlines+meta.RecallMillis <= leaseTime+meta.ContendedMillis
}

// IsBanned reports whether a name has a ban.
func (t *Tables) IsBanned(name []byte) bool { return t.cache.bans[string(name)] > 0 }
