package client

import "testing"

func TestPiecesBelongOnlyToAHistoryThatHasTheirRounds(t *testing.T) {
	var p provenance
	p.note(7, 150)
	p.note(7, 120)
	for name, c := range map[string]struct {
		eras []Reign
		want bool
	}{
		"the same leader":               {[]Reign{{ID: 7, Began: 100}}, true},
		"an election":                   {[]Reign{{ID: 7, Began: 100, Ended: 150}, {ID: 8, Began: 160}}, true},
		"an admission that lost rounds": {[]Reign{{ID: 7, Began: 100, Ended: 149}, {ID: 8, Began: 160}}, false},
		"a recovery":                    {[]Reign{{ID: 9, Began: 100}}, false},
	} {
		if got := p.isWithin(Lineage{Reigns: c.eras}); got != c.want {
			t.Errorf("after %s, the pieces are of its history: %v", name, got)
		}
	}
}
