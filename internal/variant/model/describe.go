package model

import (
	"fmt"

	"ledgerline/internal/core/record"
)

// Describe names the fields of a record's value, for a test's failure. The value may be malformed.
func Describe(c record.Change) (text string) {
	defer func() {
		if recover() != nil {
			text = "malformed"
		}
	}()
	if c.Deleted || len(c.Value) == 0 {
		return ""
	}
	return fmt.Sprintf("%.600s", fmt.Sprintf("%+v", decodeAny(c.Key[0], decoder(c.Value))))
}

func decodeAny(table byte, d decoder) any {
	switch table {
	case accountTable:
		return decodeAccount(d)
	case eventTable:
		return decodeEvent(d)
	case directoryTable, entryTable, sharedTable, orphanTable:
		_, isStub := decodeStub(string(d))
		if isStub {
			return "stub"
		}
		return decodeNode(string(d))
	case globalsTable:
		return decodeGlobals(d)
	case auditTable:
		return decodeAuditLog(d)
	case handleTable:
		return decodeHandle(d)
	case jobTable:
		return decodeJob(d)
	case cacheTable:
		return decodeCacheRecord(d)
	case leaseTable:
		return decodeLease(d)
	case retryTable:
		return decodeRetry(d)
	case sessionTable:
		return decodeSession(d)
	case trashTable:
		return decodeTrashed(d)
	case gaugeTable:
		return d.int()
	case arrivalTable:
		return decodeArrival(d)
	case watchTable:
		return decodeFeed(d)
	case endedFeedTable:
		return decodeEndedFeed(d)
	}
	return ""
}
