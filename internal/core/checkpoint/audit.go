package checkpoint

import (
	"encoding/binary"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The sweep reaches every record in turn. The spot check could be anywhere, so
// that an intruder cannot mend each record just before the sweep gets there.
const (
	sweepBytes = 1 << 20
	spotBytes  = 128 << 10
)

// audit digests the two ranges that a certificate names. It runs on the storing
// worker, with the store at exactly that checkpoint.
func (k *Keeper) audit(c *wire.Certificate) (*wire.Statement, error) {
	swept, next, err := scan(k.store, span{start: c.Audit.Start}, sweepBytes)
	if err != nil {
		return nil, err
	}
	globals, _, err := scan(k.store, span{[]byte{globalsTable}, []byte{globalsTable + 1}}, 1)
	if err != nil {
		return nil, err
	}
	first, _, _ := globals.Next()
	counter, _ := binary.Uvarint(first.Value)
	tables := []byte{entryTable, inodeTable, xattrTable}
	table, number := tables[c.Audit.Seed%uint64(len(tables))], c.Audit.Seed/uint64(len(tables))%max(counter, 1)
	spot, _, err := scan(k.store, span{numberedKey(table, number), []byte{table + 1}}, spotBytes)
	if err != nil {
		return nil, err
	}
	digest := wire.Hash(swept, globals, spot)
	return node.State(k.env, wire.Statement_AUDIT, c.Number, next, digest[:]), nil
}
