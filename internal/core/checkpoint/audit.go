package checkpoint

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

// The sweep reaches every record in turn. The spot check could be anywhere, so
// that an intruder cannot mend each record just before the sweep gets there.
const (
	sweepBytes = 1 << 20
	spotBytes  = 128 << 10
)

// staleAudit is after how many checkpoints no monitor waits for a standby's audit, which would only slow its catching up.
const staleAudit = 512

// keptAudits is how many statements a new link or leader is sent again: those of about 16 s.
const keptAudits = 32

func (mgr *Manager) answerAudit(s *wire.Statement) {
	mgr.audits = append(mgr.audits[max(len(mgr.audits)+1-keptAudits, 0):], s)
	mgr.tellLeader(&wire.Message{Body: &wire.Message_Statement{Statement: s}})
}

// audit digests the two ranges that a certificate names. It runs on the storing
// worker, with the store at exactly that checkpoint.
func (mgr *Manager) audit(c *wire.Certificate) (*wire.Statement, error) {
	swept, next, err := scan(mgr.store, span{start: c.Audit.Start}, sweepBytes)
	if err != nil {
		return nil, err
	}
	globals, _, err := scan(mgr.store, span{[]byte{globalsTable}, []byte{globalsTable + 1}}, 1)
	if err != nil {
		return nil, err
	}
	first, _, _ := globals.Next()
	base, _ := binary.Uvarint(first.Value)
	start, err := mgr.spotStart(c.Audit.Seed, max(base, 1))
	if err != nil {
		return nil, err
	}
	spot, _, err := scan(mgr.store, span{start, []byte{start[0] + 1}}, spotBytes)
	if err != nil {
		return nil, err
	}
	digest := wire.Hash(swept, globals, spot)
	return node.State(mgr.env, wire.Statement_AUDIT, c.Number, next, digest[:]), nil
}

// spotStart draws a table and a number. A directory's number leads only to its first entries,
// so two more draws take the number for an inode's, and begin at that inode's place.
func (mgr *Manager) spotStart(seed, base uint64) ([]byte, error) {
	choices := uint64(len(largeTables)) + 2
	number := seed / choices % base
	switch seed % choices {
	case choices - 1:
		backlink, err := mgr.firstFrom(backlinkTable, number)
		place := backlink.Key[min(len(backlink.Key), numberedKeyBytes):]
		return append([]byte{entryTable}, bytes.TrimSuffix(place, []byte("/"))...), err
	case choices - 2:
		parent, err := mgr.firstFrom(parentTable, number)
		directory, length := binary.Uvarint(parent.Value)
		return append(numberedKey(directoryTable, directory), parent.Value[max(length, 0):]...), err
	}
	return numberedKey(largeTables[seed%choices], number), nil
}

// firstFrom returns an empty record if the table has none from that number on.
func (mgr *Manager) firstFrom(table byte, number uint64) (record.Change, error) {
	records, _, err := scan(mgr.store, span{numberedKey(table, number), []byte{table + 1}}, 1)
	first, _, _ := records.Next()
	return first, err
}
