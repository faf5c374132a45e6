// Package knob is for trials: switches that change within a run, and timelines.
package knob

import (
	"fmt"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

var K [20]atomic.Int64

func On(i int) bool { return K[i].Load() != 0 }
func Or(i int, d time.Duration) time.Duration {
	if On(i) {
		return time.Duration(K[i].Load()) * time.Microsecond
	}
	return d
}

var mu sync.Mutex
var spans = map[string][]time.Duration{}
var names []string

func Span(name string, d time.Duration) {
	mu.Lock()
	if !slices.Contains(names, name) {
		names = append(names, name)
	}
	spans[name] = append(spans[name], d)
	mu.Unlock()
}

var gc = 100

func Serve(w http.ResponseWriter, r *http.Request) {
	q := r.URL.Query()
	if q.Has("dump") {
		mu.Lock()
		s, ns := spans, names
		spans = map[string][]time.Duration{}
		mu.Unlock()
		for _, n := range ns {
			v := s[n]
			if len(v) > 0 {
				slices.Sort(v)
				fmt.Fprintf(w, "%s %d/%d ", n, v[len(v)/2]/1e4, v[len(v)*99/100]/1e4)
			}
		}
		return
	}
	for i := range K {
		v, _ := strconv.Atoi(q.Get("k" + strconv.Itoa(i)))
		K[i].Store(int64(v))
	}
	if p, _ := strconv.Atoi(q.Get("procs")); p > 0 {
		runtime.GOMAXPROCS(p)
	}
	if p, _ := strconv.Atoi(q.Get("gc")); p != 0 && p != gc {
		gc = p
		debug.SetGCPercent(p)
	}
}
