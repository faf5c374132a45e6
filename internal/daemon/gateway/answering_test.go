package gateway

import (
	"testing"
	"time"

	"ledgerline/internal/core/voter"
)

func TestAStarvedGatewayDoesNotTakeAnOldReplyForAFreshOne(t *testing.T) {
	var a answering
	var traffic voter.Traffic
	a.tick(traffic, time.Second)
	traffic.Reads.Counts[0]++
	a.tick(traffic, time.Second+time.Millisecond)
	if !a.answeredWithin(answerTicks, time.Second+2*time.Millisecond) {
		t.Error("a reply of a moment ago does not count")
	}
	a.tick(traffic, 3*time.Second)
	if a.answeredWithin(answerTicks, 3*time.Second) {
		t.Error("a reply counts two seconds later, since only one tick has passed")
	}
	traffic.Reads.Counts[0]++
	a.tick(traffic, 5*time.Second)
	if a.answeredWithin(answerTicks, 5*time.Second) {
		t.Error("a reply counts that may be two seconds old")
	}
}
