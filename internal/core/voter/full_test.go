package voter

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

// refusals counts the requests that were shed.
type refusals int

func (r *refusals) Deliver(_ uint64, reply []byte) {
	if _, refused := meta.RefusalIn(reply); refused {
		*r++
	}
}

// The voter knows no leader, so nothing that it takes is ever answered.
func TestAFullGatewayShedsRenewalsAndKeepalivesLast(t *testing.T) {
	for name, call := range map[string][]byte{"many calls": make([]byte, 1), "large calls": make([]byte, 64<<10)} {
		t.Run(name, func(t *testing.T) {
			v := New(nodetest.New(t, nodetest.Peer("g1", node.Gateway)))
			takes := func(op meta.Op) bool {
				var shed refusals
				v.Submit(Request{Op: op, Call: call, To: &shed})
				return shed == 0
			}
			fill := func(op meta.Op) {
				for taken := 0; takes(op); taken++ {
					if taken > maxPendingCalls || taken*len(call) > maxPendingBytes {
						t.Fatalf("%v is taken without bound", op)
					}
				}
			}
			fill(meta.OpCreate)
			for op, want := range map[meta.Op]bool{meta.OpCreate: false, meta.OpStat: false, meta.OpRenew: true, meta.OpKeepAlive: true} {
				taken := takes(op)
				if taken != want {
					t.Errorf("when it is full of writes, %v is taken: %v", op, taken)
				}
			}
			fill(meta.OpRenew)
		})
	}
}
