package gateway

import (
	"testing"

	"ledgerline/api"
	"ledgerline/internal/core/wire"
)

func TestOnlyARoundOfAnotherHistoryCountsAsForgotten(t *testing.T) {
	plain := []*wire.Era{{Id: 1, Term: 1, Began: 100, Ended: 190}, {Id: 2, Term: 2, Began: 300, Ended: 300}}
	leapt := []*wire.Era{{Id: 1, Term: 1, Began: 100, Ended: 100}, plain[1]}
	for what, c := range map[string]struct {
		shown api.Receipt
		eras  []*wire.Era
		term  uint64
		want  standing
	}{
		"the last round of a past era":          {api.Receipt{Era: 1, Began: 100, Time: 190}, plain, 2, honoured},
		"a round after a past era's last":       {api.Receipt{Era: 1, Began: 100, Time: 191}, plain, 2, forgotten},
		"an era that the cell lacks":            {api.Receipt{Era: 9, Began: 200, Time: 250}, plain, 2, forgotten},
		"an era that a leap gave up":            {api.Receipt{Era: 9, Began: 200, Time: 250}, leapt, 2, honoured},
		"an era older than all that are kept":   {api.Receipt{Era: 9, Began: 50, Time: 60}, plain, 2, honoured},
		"the latest round":                      {api.Receipt{Era: 2, Began: 300, Time: 400}, plain, 2, honoured},
		"a round that another gateway told of":  {api.Receipt{Era: 2, Began: 300, Time: 401}, plain, 2, ahead},
		"a later era, or clocks that went back": {api.Receipt{Era: 3, Began: 401, Time: 401}, plain, 2, inDoubt},
		"a round that a new leader may lack":    {api.Receipt{Era: 2, Began: 300, Time: 401}, plain, 3, inDoubt},
		"a view whose history is on its way":    {api.Receipt{Era: 9, Began: 200, Time: 250}, plain[:1], 2, ahead},
	} {
		shown := receiptIn([]string{api.BareProtocol, c.shown.String(), api.SpareMark})
		got := standingOf(*shown, &wire.View{Term: c.term, Era: 2, WallTime: 400}, &wire.History{Eras: c.eras})
		if got != c.want {
			t.Errorf("%s has the standing %d, want %d", what, got, c.want)
		}
	}
}

func TestAGatewayThatOutlivesARollbackRefusesOnlyTheClientsThatItHadServed(t *testing.T) {
	var r receipts
	served, newcomer := &identity{wasServed: true}, &identity{}
	clients := &openConns{present: map[*identity]*socket{served: nil, newcomer: nil}}
	r.renew(&wire.View{Era: 1, WallTime: 200}, &wire.History{Eras: []*wire.Era{{Id: 1, Began: 100}}}, clients)
	after := picture{view: &wire.View{Era: 2, WallTime: 300}, history: &wire.History{Eras: []*wire.Era{{Id: 1, Began: 100, Ended: 150}, {Id: 2, Began: 300}}}}
	r.renew(after.view, after.history, clients)
	if !r.mayHaveForgotten(served, after.view, after.history) || r.mayHaveForgotten(newcomer, after.view, after.history) || len(r.alarms(after)) != 1 {
		t.Errorf("the standings are %d and %d, and the alarms %q", served.standing, newcomer.standing, r.alarms(after))
	}
}

func TestAUsersMadeUpReceiptRaisesNoAlarm(t *testing.T) {
	var r receipts
	user := &identity{}
	user.show(&api.Receipt{Era: 9, Began: 150, Time: 150})
	now := picture{view: &wire.View{Era: 1, WallTime: 200}, history: &wire.History{Eras: []*wire.Era{{Id: 1, Began: 100}}}}
	if !r.mayHaveForgotten(user, now.view, now.history) || len(r.alarms(now)) > 0 {
		t.Errorf("her standing is %d, and the alarms are %q", user.standing, r.alarms(now))
	}
}
