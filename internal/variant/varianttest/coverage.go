package varianttest

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/meta"
)

// coverage counts the situations that the generator has reached.
type coverage struct {
	mu               sync.Mutex // for add
	counts           map[string]int
	runs, operations int
}

func newCoverage() *coverage { return &coverage{counts: map[string]int{}} }

// refusals lists the answers in each operation's own table, and in the last table of §6.
// Every operation must also be seen to succeed. The limits that take
// thousands of requests to reach, such as TOO_MANY_LINKS, are left to testLimits.
var refusals = map[meta.Op]string{
	meta.OpStat:           "NOT_FOUND NOT_DIRECTORY ACCESS_DENIED NAME_TOO_LONG LOOP NEEDS_HEAVY PLACE_NEEDED BAD_HANDLE SESSION_ENDED",
	meta.OpReadlink:       "INVALID",
	meta.OpList:           "NOT_DIRECTORY ACCESS_DENIED",
	meta.OpGetXattr:       "ACCESS_DENIED NO_ATTRIBUTE NEEDS_HEAVY",
	meta.OpGetLease:       "LEASE_LOST ACCESS_DENIED",
	meta.OpChanges:        "NOT_PERMITTED INVALID ACCESS_DENIED CURSOR_EXPIRED",
	meta.OpPlaces:         "NOT_PERMITTED",
	meta.OpCreate:         "EXISTS ACCESS_DENIED INVALID VERSION_MISMATCH NO_SPACE NEEDS_HEAVY LOOP LEASE_LOST STALE_REQUEST SESSION_ENDED RETAINED",
	meta.OpMkdir:          "EXISTS ACCESS_DENIED VERSION_MISMATCH NO_SPACE RETAINED",
	meta.OpMknod:          "EXISTS ACCESS_DENIED VERSION_MISMATCH NO_SPACE NOT_PERMITTED",
	meta.OpSymlink:        "EXISTS ACCESS_DENIED VERSION_MISMATCH NO_SPACE",
	meta.OpLink:           "VERSION_MISMATCH EXISTS ACCESS_DENIED NOT_PERMITTED NOT_FOUND CROSS_VOLUME RETAINED NO_SPACE",
	meta.OpUnlink:         "NOT_FOUND VERSION_MISMATCH ACCESS_DENIED NOT_PERMITTED RETAINED IS_DIRECTORY NEEDS_HEAVY CONFLICT",
	meta.OpRmdir:          "NOT_FOUND VERSION_MISMATCH ACCESS_DENIED NOT_PERMITTED RETAINED NOT_DIRECTORY NOT_EMPTY",
	meta.OpRename:         "NOT_FOUND VERSION_MISMATCH EXISTS INVALID NOT_EMPTY CROSS_VOLUME ACCESS_DENIED NOT_PERMITTED RETAINED NOT_DIRECTORY IS_DIRECTORY NEEDS_HEAVY CONFLICT",
	meta.OpSetAttr:        "VERSION_MISMATCH RETAINED IS_DIRECTORY INVALID ACCESS_DENIED NOT_PERMITTED NO_SPACE PLACE_NEEDED NEEDS_HEAVY",
	meta.OpSetXattr:       "VERSION_MISMATCH RETAINED NOT_PERMITTED ACCESS_DENIED EXISTS NO_ATTRIBUTE NO_SPACE",
	meta.OpRemoveXattr:    "VERSION_MISMATCH RETAINED NOT_PERMITTED ACCESS_DENIED NO_ATTRIBUTE",
	meta.OpRetain:         "VERSION_MISMATCH NOT_PERMITTED INVALID RETAINED NEEDS_HEAVY",
	meta.OpHold:           "VERSION_MISMATCH NOT_PERMITTED EXISTS NO_SPACE",
	meta.OpUnhold:         "VERSION_MISMATCH NOT_PERMITTED NOT_FOUND",
	meta.OpWatch:          "NOT_DIRECTORY NOT_FOUND NOT_PERMITTED ACCESS_DENIED NO_SPACE",
	meta.OpUnwatch:        "NOT_PERMITTED",
	meta.OpOpenSession:    "NO_SPACE",
	meta.OpKeepAlive:      "SESSION_ENDED ACCESS_DENIED",
	meta.OpCloseSession:   "SESSION_ENDED ACCESS_DENIED",
	meta.OpOpen:           "VERSION_MISMATCH ACCESS_DENIED IS_DIRECTORY RETAINED NO_SPACE CONFLICT",
	meta.OpClose:          "BAD_HANDLE LEASE_LOST VERSION_MISMATCH RETAINED NO_SPACE NEEDS_HEAVY",
	meta.OpAcquire:        "VERSION_MISMATCH ACCESS_DENIED CONFLICT NO_SPACE",
	meta.OpRenew:          "LEASE_LOST",
	meta.OpRelease:        "LEASE_LOST",
	meta.OpCache:          "NOT_FOUND NOT_DIRECTORY ACCESS_DENIED CONFLICT NO_SPACE",
	meta.OpMakeVault:      "NOT_PERMITTED VERSION_MISMATCH NOT_DIRECTORY NOT_FOUND EXISTS INVALID NOT_EMPTY RETAINED",
	meta.OpSetQuota:       "NOT_PERMITTED INVALID",
	meta.OpSetUsage:       "NOT_PERMITTED INVALID",
	meta.OpSetShares:      "NOT_PERMITTED",
	meta.OpSetLongestTerm: "NOT_PERMITTED",
	meta.OpRevoke:         "NOT_PERMITTED",
	meta.OpPin:            "NOT_PERMITTED NOT_FOUND VERSION_MISMATCH",
	meta.OpTrash:          "NOT_PERMITTED",
	meta.OpTrashXattr:     "NOT_PERMITTED NO_ATTRIBUTE",
	meta.OpDropTrash:      "NOT_PERMITTED NOT_FOUND NEEDS_HEAVY",
	meta.OpSetGauge:       "NOT_PERMITTED",
	meta.OpAudit:          "NOT_PERMITTED CURSOR_EXPIRED",
	meta.OpSetAudit:       "NOT_PERMITTED",
	meta.OpTrimAudit:      "NOT_PERMITTED INVALID VERSION_MISMATCH",
}

// tables must each be seen to gain a record and, but for the globals, to lose one. The loss of a move record is left to testLimits, and no arrival record is ever lost.
const tables = "abcdefghjklnopqrstuwxyz"

// situation is a kind of success that the generator must reach.
type situation func(call *meta.Call, reply *meta.Reply) bool

func flagged(op meta.Op, flag meta.Flags) situation {
	return func(c *meta.Call, _ *meta.Reply) bool { return c.Op == op && c.Flags&flag != 0 }
}

func partial(op meta.Op) situation {
	return func(c *meta.Call, r *meta.Reply) bool { return c.Op == op && r.More }
}

var situations = map[string]situation{
	"Follow":               flagged(meta.OpStat, meta.Follow),
	"NoReplace":            flagged(meta.OpRename, meta.NoReplace),
	"Exchange":             flagged(meta.OpRename, meta.Exchange),
	"MustExist":            flagged(meta.OpSetXattr, meta.MustExist),
	"Override":             flagged(meta.OpRetain, meta.Override),
	"Default":              flagged(meta.OpRetain, meta.Default),
	"Created":              flagged(meta.OpOpen, meta.Created),
	"AndOpen":              flagged(meta.OpCreate, meta.AndOpen),
	"AndSet":               flagged(meta.OpClose, meta.AndSet),
	"WithXattrs":           flagged(meta.OpList, meta.WithXattrs),
	"a partial listing":    partial(meta.OpList),
	"a page of the trash":  partial(meta.OpTrash),
	"too many deadlines":   func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpTrash && r.Cursor != 0 },
	"lapsed trash":         func(_ *meta.Call, r *meta.Reply) bool { return r.Gauges != nil && r.Gauges.Lapsed > 0 },
	"a partial feed":       partial(meta.OpChanges),
	"some of the places":   partial(meta.OpPlaces),
	"a partial revocation": partial(meta.OpRevoke),
	"Abandon":              flagged(meta.OpSetAttr, meta.Abandon),
	"a hold on links":      partial(meta.OpHold),
	"a retention of links": partial(meta.OpRetain),
	"a further pin":        partial(meta.OpPin),
	"a hold that stays":    partial(meta.OpUnhold),
	"some of the moves": func(c *meta.Call, r *meta.Reply) bool {
		return r.Moves != nil && c.Cursor+uint64(len(r.Moves.Directories)) < r.Moves.Count
	},
	"moves after a leap": func(_ *meta.Call, r *meta.Reply) bool { return r.Moves != nil && r.Moves.Leap != 0 },
	"a lock on the root": func(c *meta.Call, r *meta.Reply) bool {
		return c.Space != 0 && c.Op == meta.OpAcquire && r.Lease.Inode == meta.Root
	},
	"a cache lease in a vault": func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpCache && r.Vault.Inode != 0 },
	"a renewed cache lease": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpRenewCache && strings.Contains(r.Value, "\x01")
	},
	"a successor":        func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpClose && r.Cache != nil },
	"a fenced write":     func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpSetAttr && c.Lease != 0 },
	"a guarded write":    func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpSetAttr && c.IfVersion != 0 },
	"a guarded target":   func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpRename && c.IfTargetVersion != 0 },
	"a lock":             func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpAcquire && c.Space != 0 },
	"a conflicting lock": func(_ *meta.Call, r *meta.Reply) bool { return r.Range.Length != 0 },
	"an event's details": func(_ *meta.Call, r *meta.Reply) bool { return len(r.Events) > 0 && r.Events[0].Detail.Op != 0 },
	"a missed change": func(_ *meta.Call, r *meta.Reply) bool {
		return slices.ContainsFunc(r.Events, func(e meta.Event) bool { return e.Detail.Flags&meta.Missed != 0 })
	},
	"a directory that may have carried off a link": func(c *meta.Call, r *meta.Reply) bool {
		return slices.ContainsFunc(r.Events, func(e meta.Event) bool { return e.Detail.Flags&meta.Missed != 0 && e.Path == "d" })
	},
	"pending events": func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpChanges && r.More && len(r.Events) == 0 },
	"a page from an old cursor": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpChanges && c.Cursor < meta.SlotCursors && r.Cursor > meta.SlotCursors
	},
	"a page across a leap": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpChanges && c.Cursor > meta.SlotCursors && r.Cursor-c.Cursor > uint64(len(r.Events))
	},
	"a stranger's mtime": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpSetAttr && c.Set&meta.SetMtime != 0 && c.Caller.UID != 0 && c.Caller.UID != r.Attr.UID && r.Attr.Mtime < r.Attr.Ctime
	},
	"an account that lost count": func(_ *meta.Call, r *meta.Reply) bool { return r.Usage.Bytes == meta.Uncounted },
	"an event's long path": func(_ *meta.Call, r *meta.Reply) bool {
		return len(r.Events) > 0 && strings.HasPrefix(r.Events[0].Path, "/")
	},
	"an unlinked file":    func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Type == meta.TypeFile && r.Attr.Nlink == 0 },
	"a removed directory": func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Type == meta.TypeDirectory && r.Attr.Nlink == 0 },
	"a hidden digest":     func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Digest == meta.HiddenDigest },
	"a used below 0":      func(_ *meta.Call, r *meta.Reply) bool { return r.Gauges != nil && r.Gauges.Used < 0 },
	"trash of kind 4": func(_ *meta.Call, r *meta.Reply) bool {
		return slices.ContainsFunc(r.Trash, func(t meta.Trashed) bool { return t.Kind == meta.OverwrittenAgain })
	},
	"the store of a held root": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpSetXattr && len(r.Attr.Holds) > 0 && r.Attr.Inode == meta.Root
	},
	"a Stat without its locator": func(c *meta.Call, r *meta.Reply) bool {
		return c.Op == meta.OpStat && c.Flags&meta.NoLocator != 0 && c.Caller.Admin && r.Attr.Digest != meta.Digest{}
	},
	"a List without locators": flagged(meta.OpList, meta.NoLocator),
	"a write's locator":       func(c *meta.Call, r *meta.Reply) bool { return c.Flags&meta.NoLocator != 0 && r.Attr.Locator != "" },
	"an opened directory":     func(_ *meta.Call, r *meta.Reply) bool { return r.History != nil && r.History.Opened != 0 },
	"an overwritten file":     func(_ *meta.Call, r *meta.Reply) bool { return r.History != nil && r.History.Overwritten != 0 },
	"gauges and history":      func(_ *meta.Call, r *meta.Reply) bool { return r.History != nil && r.Gauges != nil },
	"some of the arrivals": func(c *meta.Call, r *meta.Reply) bool {
		return r.Moves != nil && len(r.Moves.Arrivals) > 0 && c.Cursor+uint64(len(r.Moves.Arrivals)) < r.Moves.Count
	},
	"the event of a Rename that retains": func(_ *meta.Call, r *meta.Reply) bool {
		return slices.ContainsFunc(r.Events, func(e meta.Event) bool { return e.Detail.Op == meta.OpRename && e.Detail.Term != 0 })
	},
	"the event of a Rename that holds": func(_ *meta.Call, r *meta.Reply) bool {
		return slices.ContainsFunc(r.Events, func(e meta.Event) bool { return e.Detail.Op == meta.OpRename && e.Detail.Text != "" })
	},
	"a withheld locator": func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Locator == meta.WithheldLocator },
	"a deposit":          func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpCreate && r.Vault.Inode != 0 },
}

func (seen *coverage) note(r *rig, s *step) {
	replies := s.replies()
	for i, call := range s.calls() {
		reply := r.decode(replies[i])
		seen.operations++
		seen.counts[call.Op.String()+" "+reply.Code.String()]++
		for name, reached := range situations {
			if reply.Code == meta.OK && reached(&call, &reply) {
				seen.counts[name]++
			}
		}
	}
	for change := range s.results.Changes.All() {
		seen.counts[tableChange(change.Key[0], change.Deleted)]++
		seen.noteAuditPage(change)
	}
	seen.counts["a void decision"] += len(s.results.Void)
	seen.counts["a decision"] += len(s.round.Decisions) - len(s.results.Void)
}

func tableChange(table byte, deleted bool) string {
	if deleted {
		return "a deletion from table " + string(table)
	}
	return "a put in table " + string(table)
}

func (seen *coverage) add(run *coverage) {
	seen.mu.Lock()
	defer seen.mu.Unlock()
	seen.runs++
	seen.operations += run.operations
	for name, count := range run.counts {
		seen.counts[name] += count
	}
}

func (seen *coverage) check(t *testing.T) {
	wanted := append(slices.Sorted(maps.Keys(situations)), "a void decision", "a decision", tableChange('m', false), tableChange('v', false))
	for op := meta.OpStat; op <= meta.LastOp; op++ {
		for code := range strings.FieldsSeq("OK " + refusals[op]) {
			wanted = append(wanted, op.String()+" "+code)
		}
	}
	for op := meta.OpCreate; op <= meta.OpUnhold; op++ {
		wanted = append(wanted, op.String()+" CACHED")
	}
	wanted = append(wanted, "Close CACHED", "MakeVault CACHED")
	wanted = append(wanted, wantedOfAuditLog()...)
	for _, table := range []byte(tables) {
		wanted = append(wanted, tableChange(table, false), tableChange(table, table != 'g'))
	}
	wanted = append(wanted, wantedEncounters()...)
	for _, name := range wanted {
		switch count := seen.counts[name]; {
		case count == 0:
			t.Errorf("the generator never reached: %s", name)
		case count < 5:
			t.Logf("the generator reached only %d times: %s", count, name)
		}
	}
}
