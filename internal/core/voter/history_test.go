package voter

import (
	"slices"
	"testing"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

func TestADeposedLeadersHistoryDoesNotReplaceItsSuccessors(t *testing.T) {
	w := new(world)
	w.voter = New(w)
	announce := func(leader string, term uint64) {
		history := &wire.History{Eras: []*wire.Era{{Term: term, Id: term}}}
		w.receive(leader, &wire.Message{Body: &wire.Message_History{History: history}})
		w.receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Term: term, Leader: leader, Era: term}}})
	}
	announce("m1", 1)
	announce("m2", 2)
	announce("m1", 1) // It wakes from a pause, and a gateway's link comes up.
	view, history, _ := w.voter.View()
	if told := history.Eras[0].Id; told != view.Era {
		t.Errorf("the view is of era %d, and the history of the deposed era %d", view.Era, told)
	}
}

func TestRevocationsAreAddedOnlyToTheListThatTheyFollow(t *testing.T) {
	w := new(world)
	w.voter = New(w)
	w.receive("m1", &wire.Message{Body: &wire.Message_View{View: &wire.View{Term: 1, Leader: "m1"}}})
	edition := func(entries ...string) uint32 { return revocation.Edition(entries) }
	for _, step := range []struct {
		history *wire.History
		want    []string
	}{
		{&wire.History{Revoked: []string{"b"}, AddedTo: edition("a")}, nil},
		{&wire.History{Revoked: []string{"a", "b"}}, []string{"a", "b"}},
		{&wire.History{Revoked: []string{"cc"}, AddedTo: edition("a", "b")}, []string{"a", "b", "cc"}},
		{&wire.History{Revoked: []string{"e"}, AddedTo: edition("a", "b", "cc", "ddd")}, []string{"a", "b", "cc"}},
		{&wire.History{Revoked: []string{"cc"}}, []string{"cc"}},
	} {
		w.receive("m1", &wire.Message{Body: &wire.Message_History{History: step.history}})
		_, history, _ := w.voter.View()
		if !slices.Equal(history.GetRevoked(), step.want) || (history == nil) != (step.want == nil) {
			t.Fatalf("after %v the gateway goes by %v", step.history, history)
		}
	}
}
