package process

import (
	"log/slog"
	"time"
)

// stalls logs the steps that take far longer than their kind usually does, so
// that a spike in the clients' waits can be traced to a node and a stage.
type stalls struct {
	stage string
	usual time.Duration
}

func (s *stalls) observe(took time.Duration) {
	if took > 20*time.Millisecond && took > 20*s.usual && s.usual > 0 {
		slog.Warn("stall", "stage", s.stage, "took", took.Round(time.Millisecond))
	}
	s.usual += (took - s.usual) / 64
}
