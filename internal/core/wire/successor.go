package wire

import (
	"slices"
	"time"
)

// SuccessorsSecond is the longest that any work waits for a successor.
const SuccessorsSecond = time.Second

// BusyPercent of its capacity leaves a cell too little for a cold successor and all that follows an ejection.
const BusyPercent = 50

// DelaysRestart reports whether an executor's next instance should wait, now that one has ended. A warden
// sees a holder end before the leader does, and the view is then not yet about the successor. A nil view delays nothing.
func (v *View) DelaysRestart(executor string, ended uint64) bool {
	holders := v.GetSeats()[:min(len(v.GetSeats()), SeatCount)]
	held := slices.ContainsFunc(holders, func(s *Seat) bool { return s.Executor == executor && s.Instance == ended })
	return v.GetSuccessorFirst() || held && v.Voting == SeatCount && v.Budget.GetUsedPercent() >= BusyPercent
}
