package recovery

import "testing"

func TestTheLogBeginsAtNoCheckpointThatALiarCouldKeepToItself(t *testing.T) {
	p := newPast(t).runTo(35)
	recovered := p.expectLog(35, Choices{}, p.folder("e1", 3, 35), p.folder("e2", 2, 35), p.folder("e3", 2, 35), p.folder("e4", 1, 0))
	if recovered.Certified != 2 {
		t.Errorf("only e1 can serve checkpoint %d", recovered.Certified)
	}
}

func TestALoneCheckpointIsKeptIfNoJournalHasItsRounds(t *testing.T) {
	p := newPast(t).runTo(35)
	p.expectLog(30, acceptLoss, p.folder("e1", 3, 0), p.folder("e2", 2, 0), p.folder("e3", 2, 0), p.folder("e4", 2, 0))
}
