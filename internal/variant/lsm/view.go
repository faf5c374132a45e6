package lsm

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/rules"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// view holds nothing: the host keeps the store from passing it, and so the history keeps all that came after it.
type view struct {
	history *txn.History
	at      txn.Snapshot
	clock   rules.Clock
}

func (v *view) Read(call *meta.Call, handed variant.Plan, index int, dst []byte) ([]byte, error) {
	p, planned := handed.(*plan)
	if !planned {
		return v.readUnplanned(call, dst)
	}
	g := p.guesses[index]
	if !g.Timed && g.tx.HoldsAt(v.at) {
		return append(dst, g.Reply...), nil
	}
	return v.read(g, p.pin, call, dst)
}

func (v *view) readUnplanned(call *meta.Call, dst []byte) ([]byte, error) {
	pin := v.history.Pin()
	defer pin.Release()
	g := newGuess()
	defer g.release()
	return v.read(g, pin, call, dst)
}

func (v *view) read(g *guess, pin txn.Pin, call *meta.Call, dst []byte) ([]byte, error) {
	g.tx.View(pin, v.at)
	err := g.read(v.clock, call)
	return append(dst, g.Reply...), err
}

func (v *view) Release() {}
