//go:build known

package gateway

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// A copy of a has rotted, c sides with it, and both answer first.
func TestARottenCopyAndALiarCannotMisleadAnExport(t *testing.T) {
	served := []struct{ variant, records string }{{"a", "rotten"}, {"c", "rotten"}, {"b", "sound"}, {"d", "sound"}}
	q := &inquiry{answers: make(chan testimony, len(served))}
	for _, s := range served {
		r := &wire.Range{Records: []byte(s.records)}
		r.Statement = &wire.Statement{Digests: r.Digest()}
		q.answers <- testimony{s.variant, &wire.Message{Body: &wire.Message_Range{Range: r}}}
	}
	answer, err := q.verdict(t.Context(), len(served))
	if err == nil && string(answer.GetRange().GetRecords()) != "sound" {
		t.Error("the backup takes the rotten records, though two variants contradict them")
	}
}
