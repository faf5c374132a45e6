package judge

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

// A successor that the leader cannot reach has no machine, and so wants no round.
func TestSeatsThatHearNoLeaderShowThatItIsCutOff(t *testing.T) {
	seated := []string{"a1", "b1", "c1"}
	for outOfTouch, want := range []bool{false, false, true, true} {
		c := runningCell(t, "*: become hung")
		c.run(lateTicks * 9 / 10)
		for i, id := range seated {
			status := proto.CloneOf(c.census.Of(id).Status)
			status.OutOfTouch = i < outOfTouch
			c.census.Hear(c.puppet(id).peer(), status)
		}
		if c.judge.CutOff(seated) != want {
			t.Errorf("with %d seats out of touch, the leader hands over: %v", outOfTouch, !want)
		}
	}
}
