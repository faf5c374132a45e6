//go:build known

package gateway_test

import "testing"

func TestAFrameOfAMegabyteCostsNoEarlierReply(t *testing.T) { expectAReplyBeforeAFrameOf(t, 1<<20) }
