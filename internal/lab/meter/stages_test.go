package meter

import (
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/trace"
)

func TestStagesFollowTheSeatThatMadeTheMajority(t *testing.T) {
	const ms = int64(time.Millisecond)
	seat := func(id string, delivered, replied int64) nodeTrace {
		return nodeTrace{client.Node{ID: id, Role: "active"}, []trace.Event{
			{Kind: trace.Delivered, At: delivered * ms, Round: 7}, {Kind: trace.Replied, At: replied * ms, Bundle: 99, Round: 7},
		}}
	}
	reply := func(from string, at int64) trace.Event {
		return trace.Event{Kind: trace.Replied, At: at * ms, Bundle: 99, Round: 7, Executor: from}
	}
	passages := passagesIn([]nodeTrace{
		{client.Node{ID: "g1", Kind: "gateway"}, []trace.Event{
			{Kind: trace.Submitted, At: 1 * ms, Bundle: 99, Requests: 3}, {Kind: trace.Submitted, At: 2 * ms, Bundle: 100, Requests: 1},
			reply("e1", 10), reply("e2", 22), reply("e3", 40),
		}},
		{client.Node{ID: "m1", Role: "leader"}, []trace.Event{
			{Kind: trace.Submitted, At: 2 * ms, Bundle: 99}, {Kind: trace.Previewed, At: 4 * ms, Round: 7},
			{Kind: trace.Delivered, At: 7 * ms, Round: 7}, {Kind: trace.Delivered, At: 8 * ms, Round: 7},
		}},
		seat("e1", 8, 9), seat("e2", 11, 16), seat("e3", 30, 35),
	})
	var medians []float64
	for _, stage := range stagesOf(passages, false) {
		medians = append(medians, stage.P50)
	}
	if !slices.Equal(medians, []float64{1, 2, 3, 4, 5, 6, 21}) || stagesOf(passages, true) != nil {
		t.Errorf("the writes' stages took %v", medians)
	}
}

func TestABundleCountsOnceForEachRequest(t *testing.T) {
	quick, slow := passage{requests: 1}, passage{requests: 3}
	quick.moments[1], slow.moments[1] = int64(time.Millisecond), int64(5*time.Millisecond)
	if stage := stageOf("", []passage{slow, quick}, 0, 1); stage.P50 != 5 || stage.Mean != 4 {
		t.Errorf("%+v", stage)
	}
}

func TestANodeNotesMessagesOnlyWhileAsked(t *testing.T) {
	var recorder trace.Recorder
	server := httptest.NewServer(&recorder)
	defer server.Close()
	submit := func(id uint64) {
		recorder.Note(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{{Id: id}}}}})
	}
	submit(1)
	var events []trace.Event
	for len(events) == 0 {
		fetched := make(chan []trace.Event, 1)
		go func() { fetched <- fetchTrace(t.Context(), server.Listener.Addr().String()) }()
		for len(fetched) == 0 {
			submit(2)
			time.Sleep(time.Millisecond)
		}
		events = <-fetched
	}
	if events[0].Bundle != 2 {
		t.Errorf("the trace begins with %+v", events[0])
	}
}

func TestWithheldTimeIsAShareOfTheSpan(t *testing.T) {
	withheld, idle := processorTime{withheld: 12, idle: 54, all: 108}.sharesSince(processorTime{withheld: 10, idle: 50, all: 100})
	if withheld != 0.25 || idle != 0.5 {
		t.Errorf("%v withheld and %v idle", withheld, idle)
	}
}

func TestAPlacedReadWaitsForItsConfirmation(t *testing.T) {
	at := func(ms int64, kind trace.Kind, from string) trace.Event {
		return trace.Event{Kind: kind, At: ms * int64(time.Millisecond), Bundle: 99, Requests: 1, Reads: true, Executor: from}
	}
	stages := stagesOf(passagesIn([]nodeTrace{
		{client.Node{ID: "g1", Kind: "gateway"}, []trace.Event{at(1, trace.Submitted, ""), at(9, trace.Replied, "e1"), at(16, trace.Replied, "e2"), at(22, trace.Confirmed, "")}},
		{client.Node{ID: "m1", Role: "leader"}, []trace.Event{at(2, trace.Submitted, ""), at(4, trace.Placed, "")}},
		{client.Node{ID: "e2", Role: "active"}, []trace.Event{at(7, trace.Placed, ""), at(11, trace.Replied, "e2")}},
	}), true)
	var medians []float64
	for _, stage := range stages {
		medians = append(medians, stage.P50)
	}
	if !slices.Equal(medians, []float64{1, 2, 3, 4, 5, 6, 21}) || stages[5].Name != "confirmation" {
		t.Errorf("%+v", stages)
	}
}
