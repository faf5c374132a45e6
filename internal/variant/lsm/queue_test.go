package lsm

import (
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// BenchmarkQueueOfLinks removes a file's links nearly in order, and after each links it by number. As in a busy cell,
// rounds are planned ahead, and the store lags.
func BenchmarkQueueOfLinks(t *testing.B) {
	const links, callers, inRound, ahead, lag = 50_000, 1000, 125, 2, 40
	b := newBench(t)
	requests := []meta.Request{{Op: meta.OpCreate, Path: "original"}}
	for number := range links {
		requests = append(requests, meta.Request{Op: meta.OpLink, Path: "original", ToPath: linkName(number)})
	}
	b.apply(b.prepare(requests...), meta.OK)
	order := make([]int, links)
	for i := range order {
		order[i] = i
	}
	for from := 0; from < links; from += callers {
		rand.Shuffle(callers, func(i, j int) { order[from+i], order[from+j] = order[from+j], order[from+i] })
	}
	var plans []planned
	var unstored []record.Batch
	var planning, applying time.Duration
	stored := b.rounds
	for first := 0; first < links; first += inRound {
		requests = nil
		for _, number := range order[first : first+inRound] {
			requests = append(requests, unlinking(number), meta.Request{Op: meta.OpLink, At: linkedFile, ToPath: linkName(links + number)})
		}
		began := time.Now()
		plans = append(plans, b.prepare(requests...))
		planning += time.Since(began)
		if len(plans) <= ahead {
			continue
		}
		var out variant.Results
		began = time.Now()
		view, err := b.machine.Apply(plans[0].round, plans[0].plan, 0, &out)
		applying += time.Since(began)
		b.check(err)
		view.Release()
		plans[0].plan.Release()
		plans = plans[1:]
		unstored = append(unstored, out.Changes.Sorted())
		if len(unstored) > lag {
			stored++
			b.check(b.store.Apply(stored, unstored[0]))
			b.machine.Stored(stored)
			unstored = unstored[1:]
		}
	}
	for _, p := range plans {
		p.plan.Release()
	}
	t.ReportMetric(float64(planning.Microseconds())/links, "µs/planned-pair")
	t.ReportMetric(float64(applying.Microseconds())/links, "µs/applied-pair")
}
