package gateway

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/core/wire"
)

func TestCopyNeedsTwoVariantsAndTheirBytes(t *testing.T) {
	// ranged signs one thing and sends another.
	ranged := func(variant, signed, sent string) testimony {
		statement := &wire.Statement{Digests: (&wire.Range{Records: []byte(signed)}).Digest()}
		return testimony{rand.Text(), variant, &wire.Message{Body: &wire.Message_Range{Range: &wire.Range{Records: []byte(sent), Statement: statement}}}}
	}
	part := func(variant, data string, size uint64) testimony {
		sent := &wire.CheckpointPart{Data: []byte(data), Size: size, Statement: new(wire.Statement)}
		return testimony{rand.Text(), variant, &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: sent}}}
	}
	refusal := func(variant string) testimony {
		return testimony{rand.Text(), variant, &wire.Message{Body: &wire.Message_Range{Range: new(wire.Range)}}}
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

// A copy of a has rotted, c sides with it, and both answer first.
func TestARottenCopyAndALiarCannotMisleadAnExport(t *testing.T) {
	served := []struct{ variant, records string }{{"a", "rotten"}, {"c", "rotten"}, {"b", "sound"}, {"d", "sound"}}
	q := &inquiry{answers: make(chan testimony, len(served))}
	for _, s := range served {
		r := &wire.Range{Records: []byte(s.records)}
		r.Statement = &wire.Statement{Digests: r.Digest()}
		q.answers <- testimony{rand.Text(), s.variant, &wire.Message{Body: &wire.Message_Range{Range: r}}}
	}
	answer, err := q.verdict(t.Context(), len(served))
	if err == nil && string(answer.GetRange().GetRecords()) != "sound" {
		t.Error("the backup takes the rotten records, though two variants contradict them")
	}
}

// An answer such as "a=x" is variant a's, with the records x. The others that were asked stay silent.
func TestHowManyCopiesAnExportNeeds(t *testing.T) {
	for _, c := range []struct {
		proof       proof
		heard, want string
		waits       bool
	}{
		{fewCopies, "a=rotten c=rotten b=sound", "", true},
		{fewCopies, "a=rotten c=rotten", "", true},
		{fewCopies, "a=sound c=sound b=sound", "sound", false},
		{everyCopy, "a=rotten c=rotten c=rotten b=sound a=sound", "", true},
		{everyCopy, "a=rotten c=rotten b=sound a=sound b=sound a=sound", "sound", false},
		{everyCopy, "a=sound b=sound a=sound b=sound", "sound", false},
		{everyCopy, "a=sound b=sound", "sound", true},
		{twoVariants, "a=sound b=sound", "sound", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			const asked = 9
			q := &inquiry{proof: c.proof, answers: make(chan testimony, asked)}
			for answer := range strings.FieldsSeq(c.heard) {
				r := &wire.Range{Records: []byte(answer[len("a="):])}
				r.Statement = &wire.Statement{Digests: r.Digest()}
				q.answers <- testimony{rand.Text(), answer[:1], &wire.Message{Body: &wire.Message_Range{Range: r}}}
			}
			began := time.Now()
			m, _ := q.verdict(t.Context(), asked)
			if got := string(m.GetRange().GetRecords()); got != c.want || (time.Since(began) > 0) != c.waits {
				t.Errorf("of %s, it took %q after %v", c.heard, got, time.Since(began))
			}
		})
	}
}

// Copy a1 has rotted, and b1 sides with it. The others are of two variants, so one of them is honest.
func TestAnExportTakesNothingFromTwoCopiesWhileAnHonestOneIsUnheard(t *testing.T) {
	serve := func(q *inquiry, executor, records string) {
		r := &wire.Range{Records: []byte(records)}
		r.Statement = &wire.Statement{Digests: r.Digest()}
		q.answers <- testimony{executor, executor[:1], &wire.Message{Body: &wire.Message_Range{Range: r}}}
	}
	for _, c := range []struct{ first, late, want string }{{"rotten", "", ""}, {"rotten", "sound", ""}, {"sound", "sound", "sound"}} {
		synctest.Test(t, func(t *testing.T) {
			q := &inquiry{answers: make(chan testimony, 5), unheard: map[string]string{"a1": "a", "a2": "a", "b1": "b", "c1": "c", "d1": "d"}}
			serve(q, "a1", c.first)
			serve(q, "b1", c.first)
			if c.late != "" {
				defer time.AfterFunc(2*witnessTime, func() { serve(q, "c1", c.late) }).Stop()
			}
			ctx, cancel := context.WithTimeout(t.Context(), copyTime)
			defer cancel()
			m, _ := q.verdict(ctx, 5)
			if got := string(m.GetRange().GetRecords()); got != c.want {
				t.Errorf("%+v: it took %q", c, got)
			}
		})
	}
}

func TestARangeThatTwoCopiesGiveAgainstAThirdIsDisputed(t *testing.T) {
	for heard, want := range map[string]string{"a1=x b1=x c1=y": "c1", "c1=y a1=x b1=x": "c1", "a1=x b1=x": "", "c1=y a1=x b1=x d1=x": "", "c1=y a1=x b1=x a2=x b2=x": ""} {
		synctest.Test(t, func(t *testing.T) {
			answers := strings.Fields(heard)
			q := &inquiry{answers: make(chan testimony, len(answers))}
			for _, answer := range answers {
				executor, records, _ := strings.Cut(answer, "=")
				r := &wire.Range{Records: []byte(records)}
				r.Statement = &wire.Statement{Digests: r.Digest()}
				q.answers <- testimony{executor, executor[:1], &wire.Message{Body: &wire.Message_Range{Range: r}}}
			}
			_, err := q.verdict(t.Context(), len(answers))
			if err != nil || strings.Join(q.disputedBy, " ") != want {
				t.Errorf("of %s, it is disputed by %q (%v)", heard, q.disputedBy, err)
			}
		})
	}
}
