package voter

import (
	"slices"
	"testing"
	"time"
)

func TestEveryRequestOfABundleFallsInTheBucketOfItsWait(t *testing.T) {
	for wait := time.Microsecond; wait < boxTicks.Duration(); wait += wait / 7 {
		var traffic Traffic
		traffic.voted(&box{class: reads, contents: contents{count: 5, arrivedAt: time.Hour}}, time.Hour+wait)
		bucket := slices.Index(traffic.Reads.Counts[:], 5)
		if bucket < 0 || wait >= WaitBound(bucket) || bucket > 0 && wait < WaitBound(bucket-1) {
			t.Fatalf("a wait of %v fell in bucket %d", wait, bucket)
		}
		if traffic.Reads.Sum != 5*wait || traffic.Writes != (Waits{}) {
			t.Fatalf("five reads that waited %v made %+v", wait, traffic)
		}
	}
}
