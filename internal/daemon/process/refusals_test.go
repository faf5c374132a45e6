package process

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestEveryReasonForARefusalIsCounted(t *testing.T) {
	o := new(overheard)
	for reason, name := range wire.Refusal_Reason_name {
		o.sent(&wire.Message{Body: &wire.Message_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_Reason(reason), Bundles: []uint64{1}}}})
		if o.refusedBundles[reason].Load() != 1 {
			t.Errorf("%s is not counted", name)
		}
	}
}
