package rules

import (
	"testing"

	"ledgerline/meta"
)

func TestFreeingTheOldestRecordMovesNoOther(t *testing.T) {
	var rs retries
	put := func(id uint64) { rs.put(retry{slot: uint16(id % meta.RetrySlots), id: id}) }
	for id := uint64(1); id <= meta.RetrySlots; id++ {
		put(id)
	}
	for id := uint64(1); id <= 3*meta.RetrySlots; id++ {
		oldest := rs.oldest()
		if oldest.id != id {
			t.Fatalf("the oldest record has ID %d, want %d", oldest.id, id)
		}
		rs.delete(oldest.slot)
		if len(rs.cells) != meta.RetrySlots || rs.count != meta.RetrySlots-1 {
			t.Fatalf("%d records are left in %d cells", rs.count, len(rs.cells))
		}
		put(id + meta.RetrySlots)
	}
}

func TestASessionKeepsFewVacantCells(t *testing.T) {
	const window = 10
	var rs retries
	for id := uint64(1); id <= 3*meta.RetrySlots; id++ {
		if id > window {
			rs.delete(rs.oldest().slot)
		}
		rs.put(retry{slot: uint16(id % meta.RetrySlots), id: id})
		if len(rs.cells) > 3*window {
			t.Fatalf("%d records take %d cells", rs.count, len(rs.cells))
		}
	}
}

func TestARecordThatItsOwnRoundFreesIsNoChange(t *testing.T) {
	b := newBench(t)
	session := b.apply(meta.Request{Op: meta.OpOpenSession, TTL: 1000})[0].Session
	nonce := func(id, unanswered uint64) meta.Request {
		return meta.Request{Op: meta.OpNonce, Session: session, ID: id, Unanswered: unanswered}
	}
	b.apply(nonce(1, 0))
	b.checkpoint()
	// Slot 1 had a record before the round, slot 2 has one only during it, and slot 3 has one after it.
	b.apply(nonce(2, 2), nonce(meta.RetrySlots+1, 0), nonce(meta.RetrySlots+3, meta.RetrySlots+3))
	isDeleted := map[uint16]bool{}
	for change := range b.unstored.All() {
		if change.Key[0] == retryTable {
			isDeleted[(&decoder{change.Key[stemBytes:]}).be16()] = change.Deleted
		}
	}
	_, isReported := isDeleted[2]
	if len(isDeleted) != 2 || isReported || !isDeleted[1] || isDeleted[3] {
		t.Errorf("the changed slots, and whether each is deleted: %v", isDeleted)
	}
}
