// Package knob is for one experiment. It has settings that change while a node runs, and means of what the node notes.
package knob

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

type sum struct{ n, total, most float64 }

var (
	mu    sync.Mutex
	set   sync.Map
	notes = map[string]*sum{}
)

// Set changes a setting.
func Set(name string, v int) { set.Store(name, v) }

// Get returns a setting, or usual while it is 0.
func Get(name string, usual int) int {
	if v, ok := set.Load(name); ok && v.(int) != 0 {
		return v.(int)
	}
	return usual
}

// Note counts a value.
func Note[T ~int | ~int64 | ~uint64 | ~uint32 | ~int32 | ~float64](name string, v T) {
	mu.Lock()
	defer mu.Unlock()
	s := notes[name]
	if s == nil {
		s = new(sum)
		notes[name] = s
	}
	s.n++
	s.total += float64(v)
	s.most = max(s.most, float64(v))
}

// If counts 1 or 0.
func If(name string, b bool) {
	v := 0
	if b {
		v = 1
	}
	Note(name, v)
}

// Dump returns the means and maxima, and begins anew.
func Dump() (out string) {
	mu.Lock()
	defer mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		s := notes[name]
		if s.most > 1 {
			out += fmt.Sprintf("%s=%.1f/%.0f ", name, s.total/s.n, s.most)
		} else if s.most > 0 {
			out += fmt.Sprintf("%s=%.2f ", name, s.total/s.n)
		}
	}
	clear(notes)
	return out
}
