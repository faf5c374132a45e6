package varianttest

import (
	"slices"
	"unsafe"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// loan is a copy of some calls that a variant may use for a while, with the plan that it made for
// them. Afterwards the copy is overwritten, strings and all, as a real host reuses its buffers.
type loan struct {
	round variant.Round // for reads, only Writes is used, and holds them
	text  []byte

	// plan and err are set before prepared is closed, which is nil if nothing was prepared.
	plan     variant.Plan
	err      error
	prepared chan struct{}
}

func lend(round variant.Round) *loan {
	l := &loan{round: round}
	l.round.Writes = slices.Clone(round.Writes)
	l.round.Decisions = slices.Clone(round.Decisions)
	var texts []*string
	for i := range l.round.Writes {
		c := &l.round.Writes[i]
		c.Caller.Groups = slices.Clone(c.Caller.Groups)
		texts = append(texts, &c.Caller.Name, &c.Path, &c.ToPath, &c.HintName, &c.Name, &c.Value)
	}
	for _, text := range texts {
		l.text = append(l.text, *text...)
	}
	rest := unsafe.String(unsafe.SliceData(l.text), len(l.text))
	for _, text := range texts {
		length := len(*text)
		*text = rest[:length]
		rest = rest[length:]
	}
	return l
}

func lendReads(reads []meta.Call) *loan { return lend(variant.Round{Writes: reads}) }

func (l *loan) calls() []meta.Call { return l.round.Writes }

// prepare makes the plan on another goroutine.
func (l *loan) prepare(makePlan func() (variant.Plan, error)) {
	l.prepared = make(chan struct{})
	go func() {
		defer close(l.prepared)
		l.plan, l.err = makePlan()
	}()
}

func (l *loan) wait() error {
	if l.prepared != nil {
		<-l.prepared
	}
	return l.err
}

// end releases the plan and takes the memory back.
func (l *loan) end() error {
	err := l.wait()
	if l.plan != nil {
		l.plan.Release()
	}
	for _, call := range l.calls() {
		clear(call.Caller.Groups)
	}
	for i := range l.text {
		l.text[i] = '#'
	}
	clear(l.round.Writes)
	clear(l.round.Decisions)
	l.round = variant.Round{}
	return err
}
