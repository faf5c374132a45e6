package gateway

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestCopyNeedsTwoVariantsAndTheirBytes(t *testing.T) {
	// ranged signs one thing and sends another.
	ranged := func(variant, signed, sent string) testimony {
		statement := &wire.Statement{Digests: (&wire.Range{Records: []byte(signed)}).Digest()}
		return testimony{variant, &wire.Message{Body: &wire.Message_Range{Range: &wire.Range{Records: []byte(sent), Statement: statement}}}}
	}
	part := func(variant, data string, size uint64) testimony {
		sent := &wire.CheckpointPart{Data: []byte(data), Size: size, Statement: new(wire.Statement)}
		return testimony{variant, &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: sent}}}
	}
	refusal := func(variant string) testimony {
		return testimony{variant, &wire.Message{Body: &wire.Message_Range{Range: new(wire.Range)}}}
	}
	for name, c := range map[string]struct {
		heard []testimony
		want  string
	}{
		"records and a digest":       {[]testimony{ranged("a", "true", ""), ranged("b", "true", "true")}, "true"},
		"a signed lie":               {[]testimony{ranged("a", "lie", "lie"), ranged("b", "true", "")}, ""},
		"a lie under a true digest":  {[]testimony{ranged("a", "true", "lie"), ranged("b", "true", "")}, ""},
		"one variant twice":          {[]testimony{ranged("a", "lie", "lie"), ranged("a", "lie", "lie")}, ""},
		"two refusals":               {[]testimony{refusal("a"), refusal("b")}, ""},
		"a liar outvoted":            {[]testimony{ranged("a", "lie", "lie"), ranged("b", "true", "true"), ranged("c", "true", "true")}, "true"},
		"false changes outvoted":     {[]testimony{part("a", "lies", 4), part("b", "true", 4), part("c", "true", 4)}, "true"},
		"changes that end too early": {[]testimony{part("a", "true", 4), part("b", "true", 9)}, ""},
	} {
		q := &inquiry{answers: make(chan testimony, len(c.heard))}
		for _, answer := range c.heard {
			q.answers <- answer
		}
		m, err := q.verdict(t.Context(), len(c.heard))
		if got := string(m.GetRange().GetRecords()) + string(m.GetCheckpointPart().GetData()); got != c.want || (err == nil) != (c.want != "") {
			t.Errorf("%s: released %q (%v); want %q", name, got, err, c.want)
		}
	}
}
