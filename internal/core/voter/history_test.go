package voter

import (
	"testing"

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
