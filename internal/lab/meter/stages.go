package meter

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/trace"
	"ledgerline/internal/lab/report"
)

const (
	// traceEvery is no multiple of the time between checkpoints, so that traces meet every phase of it.
	traceEvery = 2030 * time.Millisecond
	// traceMargin is the part of a trace in which bundles are followed. The rest lets the slow ones finish.
	traceMargin = trace.Span / 3
	// maxTraceBytes bounds what is read from a node, since an executor may lie.
	maxTraceBytes = 8 << 20
)

// stageNames are the stretches between the moments of a passage.
var stageNames = [...]string{"to the leader", "at the leader", "commit", "to the seat", "in the seat", "to the gateway", "confirmation"}

// A passage is one bundle's way from its gateway and back, through the seat whose reply came second.
type passage struct {
	moments  [len(stageNames) + 1]int64
	requests int
	reads    bool
}

// nodeTrace is what one node noted.
type nodeTrace struct {
	client.Node
	events []trace.Event
}

// traceNodes asks the nodes on this machine that requests pass through, all at once.
func traceNodes(ctx context.Context, nodes []client.Node) []nodeTrace {
	var traces []nodeTrace
	for _, n := range nodes {
		if (n.Kind == "gateway" || n.Role == "leader" || n.Role == "active") && isLocal(n) {
			traces = append(traces, nodeTrace{Node: n})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 3*trace.Span)
	defer cancel()
	var asked sync.WaitGroup
	for i := range traces {
		asked.Go(func() { traces[i].events = fetchTrace(ctx, traces[i].MetricsAddress) })
	}
	asked.Wait()
	return traces
}

// fetchTrace returns nothing for a node that is down, or of an earlier release.
func fetchTrace(ctx context.Context, address string) (events []trace.Event) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+trace.Path, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxTraceBytes)
	if gob.NewDecoder(body).Decode(&events) != nil {
		return nil
	}
	_, _ = io.Copy(io.Discard, body) // so that the connection is kept
	return events
}

// passagesIn joins the traces of one cell's nodes.
func passagesIn(traces []nodeTrace) (passages []passage) {
	type key struct {
		node   string
		kind   trace.Kind
		number uint64
	}
	first, leader := map[key]int64{}, ""
	for _, t := range traces {
		if t.Role == "leader" {
			leader = t.ID
		}
		for _, e := range slices.Backward(t.events) {
			first[key{t.ID, e.Kind, cmp.Or(e.Bundle, e.Round)}] = e.At
		}
	}
	for _, t := range traces {
		if t.Kind != "gateway" {
			continue
		}
		submitted, replies := map[uint64]trace.Event{}, map[uint64]int{}
		for _, e := range t.events {
			if e.Kind == trace.Submitted && e.At < t.events[0].At+int64(traceMargin) {
				submitted[e.Bundle] = e
			}
			b, followed := submitted[e.Bundle]
			if e.Kind != trace.Replied || !followed {
				continue
			}
			replies[e.Bundle]++
			if replies[e.Bundle] != 2 {
				continue
			}
			p := passage{requests: int(b.Requests), reads: b.Reads, moments: [...]int64{
				b.At, first[key{leader, trace.Submitted, e.Bundle}],
				first[key{leader, trace.Previewed, e.Round}], first[key{leader, trace.Delivered, e.Round}],
				first[key{e.Executor, trace.Delivered, e.Round}], first[key{e.Executor, trace.Replied, e.Bundle}], e.At, e.At,
			}}
			if placed := first[key{leader, trace.Placed, e.Bundle}]; placed != 0 {
				p.moments[2], p.moments[3], p.moments[4] = placed, placed, first[key{e.Executor, trace.Placed, e.Bundle}]
				p.moments[7] = max(e.At, first[key{t.ID, trace.Confirmed, e.Bundle}])
			}
			if !slices.Contains(p.moments[:], 0) {
				passages = append(passages, p)
			}
		}
	}
	return passages
}

// stagesOf summarizes the passages of reads or of writes. Each counts once for each of its requests.
func stagesOf(passages []passage, reads bool) (stages []report.Stage) {
	passages = slices.DeleteFunc(slices.Clone(passages), func(p passage) bool { return p.reads != reads || p.requests == 0 })
	if len(passages) == 0 {
		return nil
	}
	whole := stageOf("all of these", passages, 0, len(stageNames))
	slowest := slices.DeleteFunc(slices.Clone(passages), func(p passage) bool { return p.took(0, len(stageNames)) < whole.P99 })
	whole.InSlowest = stageOf("", slowest, 0, len(stageNames)).Mean
	for i, name := range stageNames {
		stage := stageOf(name, passages, i, i+1)
		stage.InSlowest = stageOf("", slowest, i, i+1).Mean
		// Reads have no commit, and writes no confirmation.
		if stage.Mean != 0 {
			stages = append(stages, stage)
		}
	}
	return append(stages, whole)
}

// took returns the milliseconds between two moments.
func (p passage) took(from, to int) float64 {
	return report.Millis(time.Duration(p.moments[to] - p.moments[from]))
}

func stageOf(name string, passages []passage, from, to int) report.Stage {
	took := func(p passage) float64 { return p.took(from, to) }
	slices.SortFunc(passages, func(a, b passage) int { return cmp.Compare(took(a), took(b)) })
	stage, total, below := report.Stage{Name: name}, 0, 0
	for _, p := range passages {
		total += p.requests
	}
	for _, p := range passages {
		if 2*below < total {
			stage.P50 = took(p)
		}
		if 100*below < 99*total {
			stage.P99 = took(p)
		}
		below += p.requests
		stage.Mean += took(p) * float64(p.requests) / float64(total)
	}
	return stage
}
