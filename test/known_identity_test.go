//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/meta"
)

// A mere reader must not be able to keep a file's owner from every lease, after the file is closed to it and its certificate revoked.
func TestARevokedReaderHoldsNothing(t *testing.T) {
	_, err := ownerAfterAGreedyReader(t).Acquire(patientContext(t), "ledger", meta.Exclusive, time.Minute)
	if err != nil {
		t.Errorf("the owner's exclusive lease: %v", err)
	}
}
