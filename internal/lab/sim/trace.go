package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// note writes a line of the trace, for a node or, without one, for the world.
func (w *world) note(who, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %-3s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (w *world) logger(who string) *slog.Logger {
	return slog.New(&tracer{slog.DiscardHandler, w, who})
}

// tracer puts a node's log in the trace, at true time.
type tracer struct {
	slog.Handler
	w   *world
	who string
}

func (t *tracer) Enabled(_ context.Context, level slog.Level) bool {
	return t.w.trace != nil && level >= slog.LevelInfo
}

func (t *tracer) Handle(_ context.Context, r slog.Record) error {
	words := []string{r.Message}
	r.Attrs(func(a slog.Attr) bool {
		words = append(words, a.String())
		return true
	})
	t.w.note(t.who, "%s", strings.Join(words, " "))
	return nil
}
