package executor

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// hoard answers every GetXattr with the largest value.
type hoard struct{ variant.Machine }

func (hoard) Read(call *meta.Call, dst []byte) ([]byte, error) {
	if dst = append(dst, byte(meta.OK)); call.Op == meta.OpGetXattr {
		dst = append(dst, make([]byte, meta.MaxXattrValue)...)
	}
	return dst, nil
}

func TestAFloodOfLargeReadsIsNeitherFetchedNorAnsweredInFull(t *testing.T) {
	calls := slices.Repeat([]meta.Call{{Request: meta.Request{Op: meta.OpGetXattr}}}, wire.MaxBundleCalls)
	calls[len(calls)-1].Op = meta.OpStat
	if fetched := len(worthFetching(calls)); fetched != maxFetchedXattrs {
		t.Errorf("%d calls are fetched ahead", fetched)
	}
	b := bundle{end: len(calls)}
	if err := b.read(hoard{}, calls); err != nil {
		t.Fatal(err)
	}
	var codes []meta.Code
	for reply := range wire.Items(b.replies) {
		codes = append(codes, meta.Code(reply[0]))
	}
	if len(codes) != len(calls) || len(b.replies) > wire.MaxReadReplyBytes+meta.MaxReplyBytes ||
		!slices.Equal(slices.Compact(codes), []meta.Code{meta.OK, meta.Overloaded, meta.OK}) {
		t.Errorf("%d bytes, with the codes %v", len(b.replies), codes)
	}
}
