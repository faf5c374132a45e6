// Package knob has switches that change each second. It is for trials only.
package knob

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var slots []map[string]int

func init() {
	for _, slot := range strings.Split(os.Getenv("KNOBS"), ";") {
		m := map[string]int{}
		for _, kv := range strings.Split(slot, ",") {
			k, v, _ := strings.Cut(kv, "=")
			m[k], _ = strconv.Atoi(v)
		}
		slots = append(slots, m)
	}
}

func Get(name string, usual int) int {
	if v, ok := slots[time.Now().Unix()%int64(len(slots))][name]; ok {
		return v
	}
	return usual
}

func Us(name string, usual time.Duration) time.Duration {
	return time.Duration(Get(name, int(usual.Microseconds()))) * time.Microsecond
}

var (
	mu     sync.Mutex
	second int64
	notes  = map[string][]time.Duration{}
)

func Note(name string, took time.Duration) {
	now := time.Now()
	if took > 15*time.Millisecond {
		slog.Info(fmt.Sprintf("SLOW %d %s %d", now.UnixMilli(), name, took.Milliseconds()))
	}
	mu.Lock()
	defer mu.Unlock()
	if now.Unix() != second {
		old, at := notes, second
		notes, second = map[string][]time.Duration{}, now.Unix()
		go func() {
			var b strings.Builder
			for name, d := range old {
				slices.Sort(d)
				fmt.Fprintf(&b, " %s:%d:%d:%d:%d", name, len(d), d[len(d)/2].Microseconds(), d[len(d)*99/100].Microseconds(), d[len(d)-1].Microseconds())
			}
			slog.Info(fmt.Sprintf("NOTES %d%s", at, b.String()))
		}()
	}
	notes[name] = append(notes[name], took)
}
