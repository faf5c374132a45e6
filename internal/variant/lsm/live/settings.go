package live

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// Classes is the number of feeds that a directory can have.
const Classes = 2

// Watcher is what no event changes of a watch record.
type Watcher struct {
	meta.Caller
	Slot uint64
}

// Settings are the parts that seldom change of records that change all the time: who watches, which directories have
// accounts, the longest term, the leap and four gauges. A change replaces them, so one comparison of pointers checks all that a write learned here.
type Settings struct {
	watchers *btree.Map[uint64, [Classes]*Watcher]
	accounts *btree.Set[uint64]
	// EverWatched says that there has been a watch record since the store was opened. So if it is false, no view has one.
	EverWatched bool
	// LongestTerm is in seconds.
	LongestTerm uint64
	// Leap is the same in every round of a machine, so reads may use it too.
	Leap uint64
	// SpanMillis, Room, Switched and SwitchedAt are the gauges of those names. The last two are the same in every view.
	SpanMillis uint64
	Room       int64
	Switched   int64
	SwitchedAt uint64
}

func newSettings() *Settings {
	return &Settings{watchers: new(btree.Map[uint64, [Classes]*Watcher]), accounts: new(btree.Set[uint64])}
}

// Settings returns the present settings.
func (t *Tables) Settings() *Settings { return t.settings.Load() }

// HasAccount reports whether a directory has an account record.
func (s *Settings) HasAccount(directory uint64) bool { return s.accounts.Contains(directory) }

// HasWatchers reports whether there is any watch record.
func (s *Settings) HasWatchers() bool { return s.watchers.Len() > 0 }

// WatchersOf returns a directory's watcher of each class, or nil.
func (s *Settings) WatchersOf(directory uint64) [Classes]*Watcher {
	watchers, _ := s.watchers.Get(directory)
	return watchers
}

// Watches yields the watch records in the order of their keys.
func (s *Settings) Watches(yield func(layout.Key, *Watcher) bool) {
	for directory, watchers := range s.watchers.Scan {
		for class, watcher := range watchers {
			if watcher != nil && !yield(layout.Watches.Pair(directory, uint64(class)), watcher) {
				return
			}
		}
	}
}

// WatchesOf returns the keys of a name's first watch records.
func (s *Settings) WatchesOf(name string, limit int) (keys []layout.Key) {
	for key, watcher := range s.Watches {
		if watcher.Name == name && len(keys) < limit {
			keys = append(keys, key)
		}
	}
	return keys
}

// FreeSlot returns the lowest slot that no watch record has.
func (s *Settings) FreeSlot() uint64 {
	taken := make([]bool, Classes*s.watchers.Len()+2)
	taken[0] = true
	for _, watcher := range s.Watches {
		if watcher.Slot < uint64(len(taken)) {
			taken[watcher.Slot] = true
		}
	}
	return uint64(slices.Index(taken, false))
}

func (t *Tables) replaceSettings(change func(*Settings)) {
	next := *t.Settings()
	change(&next)
	t.settings.Store(&next)
}

// follow keeps up what depends on a plain record.
func (t *Tables) follow(key layout.Key, old, value []byte) {
	switch key.Table {
	case layout.Watches:
		t.followWatch(key, old, value)
	case layout.EndedFeeds:
		t.followEndedFeed(key.Major, old, value)
	case layout.CacheRecords:
		t.followCacheRecord(key.Major, old, value)
	case layout.Gauges:
		t.followGauge(layout.Gauge{Kind: key.Major, Number: key.Minor}, layout.ParseGauge(value))
	case layout.Accounts:
		if count(old) != count(value) {
			t.replaceSettings(func(s *Settings) {
				s.accounts = s.accounts.Copy()
				include(s.accounts, key.Major, value != nil)
			})
		}
	case layout.Globals:
		globals := layout.ParseGlobals(value)
		if globals.LongestTerm != t.Settings().LongestTerm || globals.Leap != t.Settings().Leap {
			t.replaceSettings(func(s *Settings) {
				s.LongestTerm = globals.LongestTerm
				s.Leap = globals.Leap
			})
		}
	}
}

func (t *Tables) followGauge(gauge layout.Gauge, figure int64) {
	switch gauge {
	case layout.Gauge{Kind: meta.GaugeSpan}:
		t.replaceSettings(func(s *Settings) { s.SpanMillis = uint64(figure) })
	case layout.Gauge{Kind: meta.GaugeRoom}:
		t.replaceSettings(func(s *Settings) { s.Room = figure })
	case layout.Gauge{Kind: meta.GaugeSwitched}:
		t.replaceSettings(func(s *Settings) { s.Switched = figure })
	case layout.Gauge{Kind: meta.GaugeSwitchedAt}:
		t.replaceSettings(func(s *Settings) { s.SwitchedAt = uint64(figure) })
	}
}

func (t *Tables) followWatch(key layout.Key, old, value []byte) {
	was := layout.ParseWatch(old)
	is := layout.ParseWatch(value)
	if was.Number == is.Number && was.Slot == is.Slot && bytes.Equal(was.Watcher, is.Watcher) {
		return
	}
	watchers := t.Settings().WatchersOf(key.Major)
	if old != nil {
		t.countByName(watchers[key.Minor].Name, Watches, -1)
		watchers[key.Minor] = nil
	}
	if value != nil {
		watchers[key.Minor] = &Watcher{is.Caller(), is.Slot}
		t.countByName(watchers[key.Minor].Name, Watches, +1)
	}
	t.replaceSettings(func(s *Settings) {
		s.EverWatched = true
		s.watchers = s.watchers.Copy()
		if watchers == [Classes]*Watcher{} {
			s.watchers.Delete(key.Major)
		} else {
			s.watchers.Set(key.Major, watchers)
		}
	})
}

func (t *Tables) followEndedFeed(feed uint64, old, value []byte) {
	if old != nil {
		t.countByName(layout.ParseEndedFeed(old).Name, Watches, -1)
	}
	if value != nil {
		t.countByName(layout.ParseEndedFeed(value).Name, Watches, +1)
	}
	include(&t.endedFeeds, feed, value != nil)
}
