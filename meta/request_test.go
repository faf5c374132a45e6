package meta

import (
	"errors"
	"strings"
	"testing"
)

func TestCheck(t *testing.T) {
	long := func(n int) string { return strings.Repeat("x", n) }
	for want, requests := range map[error][]Request{
		nil: {
			{Op: OpStat, Path: long(MaxPath), Name: long(MaxName), Limit: MaxList, Session: 1},
			{Op: OpCreate, Mode: 0o7777, Size: 1<<63 - 1, Value: long(MaxLocator)},
			{Op: OpSymlink, Value: long(MaxPath)},
			{Op: OpSetXattr, Name: "n", Value: long(MaxXattrValue)},
			{Op: OpHold, Name: long(MaxHoldName)},
			{Op: OpRetain},
			{Op: OpRetain, Flags: Default, RetainMode: Compliance, Period: MaxPeriodSeconds},
			{Op: OpOpenSession, TTL: MinTTLMillis},
			{Op: OpKeepAlive, Session: 1},
			{Op: OpGetLease, Session: 1, Handle: 1, LeaseMode: Shared, Space: Fcntl, Start: 1<<63 - 1, Length: 1},
			{Op: OpOpen, Session: 1, ID: 1},
			{Op: OpRenew, Session: 1, ID: 1, TTL: MaxTTLMillis},
			{Op: OpUsage, Session: 1, HintName: long(MaxName)},
			{Op: OpPlaces},
			{Op: OpUnlink, Session: 1, ID: 2, Unanswered: 2},
			{Op: OpRename, Flags: Whole | AndRetain | AndHold, RetainMode: Compliance, Until: 1, Name: "h"},
			{Op: OpCreate, Flags: AndOpen, Session: 1, ID: 1},
			{Op: OpCreate, LeaseMode: Shared},
			{Op: OpClose, Session: 1, ID: 1, Value: long(MaxLocator + 1)},
			{Op: OpClose, Flags: AndSet, Session: 1, ID: 1, Handle: 1, Set: SetContent, Value: long(MaxLocator)},
			{Op: OpMakeVault, TTL: MinTTLMillis},
			{Op: OpMakeVault, TTL: MaxTTLMillis + 1, RetainMode: Compliance, Period: MaxPeriodSeconds},
			{Op: OpSetQuota, Files: 1<<63 - 1},
			{Op: OpRevoke, Name: "n"},
			{Op: OpCache, TTL: MaxCacheMillis},
			{Op: OpRenewCache, TTL: MinTTLMillis, Value: long(8 * CacheBatch)},
			{Op: OpReleaseCache, Value: long(8)},
		},
		NameTooLong: {
			{Op: OpStat, Path: long(MaxPath + 1)},
			{Op: OpRename, ToPath: long(MaxPath + 1)},
			{Op: OpList, Name: long(MaxName + 1)},
			{Op: OpStat, HintName: long(MaxName + 1)},
			{Op: OpSymlink, Value: long(MaxPath + 1)},
		},
		Invalid: {
			{},
			{Op: LastOp + 1},
			{Op: OpCache, TTL: MaxCacheMillis + 1},
			{Op: OpCache, TTL: MaxCacheMillis, Session: 1},
			{Op: OpRenewCache, Value: long(8)},
			{Op: OpReleaseCache},
			{Op: OpReleaseCache, Value: long(9)},
			{Op: OpReleaseCache, Value: long(8*CacheBatch + 8)},
			{Op: OpUnlink, Cached: 1},
			{Op: OpCreate, Cached: 1, TTL: MaxCacheMillis, LeaseMode: Shared},
			{Op: OpRetain, Cached: 1, TTL: MaxCacheMillis},
			{Op: OpStat, Flags: allFlags + 1},
			{Op: OpStat, Flags: Missed},
			{Op: OpSetAttr, Flags: Abandon | Whole},
			{Op: OpRename, Flags: Exchange | Whole},
			{Op: OpRename, Flags: AndRetain, RetainMode: Compliance},
			{Op: OpRename, Flags: AndRetain, Until: 1},
			{Op: OpRename, Flags: AndHold},
			{Op: OpRename, Flags: Hidden},
			{Op: OpRename, Flags: Hidden | NoReplace | Whole},
			{Op: OpSetUsage, Start: 1},
			{Op: OpSetUsage, Flags: Relative, Length: 1 << 63},
			{Op: OpUnlink, Session: 1, ID: 2, Unanswered: 3},
			{Op: OpUnlink, ID: 2, Unanswered: 1},
			{Op: OpKeepAlive, Session: 1, ID: 2, Unanswered: 1},
			{Op: OpLink, Flags: Relist},
			{Op: OpLink, Flags: Relist, Value: "\x02"},
			{Op: OpLink, Flags: Relist, Value: EncodeParents([]Parent{{2, 0}})},
			{Op: OpLink, Flags: Relist, Value: EncodeParents([]Parent{{2, 1}, {2, 1}})},
			{Op: OpLink, Flags: Relist, Value: EncodeParents([]Parent{{2, MaxLinks + 1}})},
			{Op: OpStat, Set: allSet + 1},
			{Op: OpStat, Path: "a\x00"},
			{Op: OpStat, Handle: 1},
			{Op: OpStat, As: &User{Groups: make([]uint32, MaxGroups+1)}},
			{Op: OpList, Limit: MaxList + 1},
			{Op: OpCreate, Mode: 0o10000},
			{Op: OpCreate, Size: 1 << 63},
			{Op: OpCreate, Value: long(MaxLocator + 1)},
			{Op: OpCreate, Session: 1},
			{Op: OpMknod, Type: TypeFile},
			{Op: OpSymlink},
			{Op: OpRename, Flags: NoReplace | Exchange},
			{Op: OpSetXattr},
			{Op: OpSetXattr, Name: "n", Value: long(MaxXattrValue + 1)},
			{Op: OpHold, Name: long(MaxHoldName + 1)},
			{Op: OpRetain, Until: 1},
			{Op: OpRetain, RetainMode: Governance, Until: -1},
			{Op: OpRetain, Flags: Default, RetainMode: Governance, Until: 1},
			{Op: OpRetain, Flags: Default, RetainMode: Governance, Period: MaxPeriodSeconds + 1},
			{Op: OpOpenSession, TTL: MinTTLMillis - 1},
			{Op: OpKeepAlive},
			{Op: OpStat, Space: Fcntl + 1},
			{Op: OpStat, Start: 1},
			{Op: OpStat, Space: Flock, Length: 1},
			{Op: OpStat, Space: Fcntl, Start: 1 << 63},
			{Op: OpStat, Space: Fcntl, Start: 1, Length: 1 << 63},
			{Op: OpGetLease, Session: 1, Handle: 1, Space: Flock},
			{Op: OpAcquire, Session: 1, ID: 1, TTL: 100, LeaseMode: Shared, Space: Flock},
			{Op: OpOpen, Session: 1, ID: 1, Access: 4},
			{Op: OpOpen, Session: 1, ID: 1, LeaseMode: Shared},
			{Op: OpAcquire, Session: 1, ID: 1, TTL: 100},
			{Op: OpRenew, Session: 1, ID: 1, TTL: MaxTTLMillis + 1},
			{Op: OpStat, HintName: "a\x00"},
			{Op: OpCreate, Flags: AndOpen},
			{Op: OpCreate, Flags: AndOpen, Session: 1, ID: 1, LeaseMode: Shared},
			{Op: OpClose, Flags: AndSet, Session: 1, ID: 1, Handle: 1},
			{Op: OpClose, Flags: AndSet | Abandon, Session: 1, ID: 1, Handle: 1},
			{Op: OpClose, Flags: AndSet, Session: 1, ID: 1, Set: SetMode},
			{Op: OpClose, Flags: AndSet, Session: 1, ID: 1, Handle: 1, Set: SetContent, Value: long(MaxLocator + 1)},
			{Op: OpMakeVault, TTL: MinTTLMillis - 1},
			{Op: OpMakeVault, TTL: 100, Period: 1},
			{Op: OpMakeVault, TTL: 100, RetainMode: Compliance},
			{Op: OpMakeVault, TTL: 100, RetainMode: Compliance, Period: MaxPeriodSeconds + 1},
			{Op: OpSetQuota, Files: 1 << 63},
			{Op: OpSetUsage, Session: 1},
			{Op: OpSetLongestTerm, Period: MaxPeriodSeconds + 1},
			{Op: OpSetShares},
			{Op: OpRevoke},
		},
	} {
		for i, request := range requests {
			if err := request.Check(); !errors.Is(err, want) {
				t.Errorf("%v, number %d of those that want %v: got %v", request.Op, i, want, err)
			}
		}
	}
}

func TestNamesKeepUpWithConstants(t *testing.T) {
	if len(opNames) != int(LastOp)+1 || len(codeNames) != int(LastCode)+1 {
		t.Errorf("%d names for operations up to %d, and %d for codes up to %d", len(opNames), LastOp, len(codeNames), LastCode)
	}
}

func TestWhatAnEarlierReleaseCannotCheckNeedsLaterRules(t *testing.T) {
	for request, want := range map[Request]Rules{{Op: OpReleaseCache, Flags: IfClosed | Abandon, IfTarget: 1}: Rules8,
		{Op: OpStat, Flags: Whole}: Rules8, {Op: OpMoves, Flags: Arrivals | Heavy}: Rules8, {Op: OpCreate, Unanswered: 1}: Rules8, {Op: OpAudit}: Rules9,
		{Op: OpRename, Flags: Hidden}: Rules9, {Op: OpSetUsage, Flags: Relative}: Rules9} {
		if got := request.Needs(); got != want {
			t.Errorf("%v with the flags %#x needs rules %d, want %d", request.Op, request.Flags, got, want)
		}
	}
}
