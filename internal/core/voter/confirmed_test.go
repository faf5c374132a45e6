package voter

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestAMarkThatIsBegunAnewCoversWhatTheLostOneDid(t *testing.T) {
	var kept []byte
	v := new(Voter)
	v.KeepHighWater(nil, func(mark []byte) { kept = mark })
	for _, v.view = range []*wire.View{nil, {Term: 2, Round: 7}, {Term: 3, Round: 90}, {Term: 3, Round: 95, Voting: 2}, {Term: 4, Round: 99, Voting: 3}} {
		v.beginHighWater()
		if v.view.GetVoting() == 0 && kept != nil {
			t.Fatal("it has a mark before the cell serves")
		}
	}
	if mark, _ := DecodeConfirmed(kept); mark.Term != 3 || mark.Round != 90 {
		t.Errorf("the mark is %+v", mark)
	}
}
