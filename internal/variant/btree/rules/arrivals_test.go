package rules

import (
	"fmt"
	"testing"

	"ledgerline/meta"
)

// The suite's rounds do not go round the ring, so here a standby takes over at several points of it.
func TestArrivalsSurviveATakeoverAndStayTrueToTheirView(t *testing.T) {
	arrivalAt := func(position uint64) arrival { return arrival{position + 2, position + 3} }
	standby := NewLedger()
	var count uint64
	for _, more := range []uint64{1, sheetArrivals - 1, meta.KeptArrivals - sheetArrivals, 7, meta.KeptArrivals + 500, 1} {
		h := standby.arrivalRecords.history()
		view := h
		for position := count; position < count+more; position++ {
			h.record(&bill{arrivals: [2]arrival{arrivalAt(position)}})
		}
		for _, kept := range []arrivalHistory{view, h} {
			for position := kept.dropped(); position < kept.count; position++ {
				if *kept.at(position) != arrivalAt(position) {
					t.Fatalf("with the count %d, position %d has %v", kept.count, position, *kept.at(position))
				}
			}
		}
		r := newReport()
		h.reportSince(count, &r)
		must(0, standby.Absorb(r.changes))
		count += more
		if standby.arrivalRecords.count != count {
			t.Fatalf("the standby has the count %d, want %d", standby.arrivalRecords.count, count)
		}
	}
}

func BenchmarkRename(b *testing.B) {
	const files = 100
	for rules := meta.OldestRules; rules <= meta.NewestRules; rules++ {
		b.Run(fmt.Sprint("rules", rules), func(b *testing.B) {
			m := newBench(b)
			m.rules = rules
			var making []meta.Request
			var renames [2][]meta.Request
			for i := range files {
				here, there := linkName(i), linkName(files+i)
				making = append(making, meta.Request{Op: meta.OpCreate, Path: here})
				renames[0] = append(renames[0], meta.Request{Op: meta.OpRename, Path: here, ToPath: there})
				renames[1] = append(renames[1], meta.Request{Op: meta.OpRename, Path: there, ToPath: here})
			}
			m.apply(making...)
			for round := 0; b.Loop(); round++ {
				m.applyPlanned(renames[round%2]...)
				if round%100 == 0 {
					m.checkpoint()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*files), "ns/rename")
		})
	}
}
