package executor

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// fingerprints pin all that two executors must compute alike under each version of the
// rules. Once a version is released its line never changes: an executor that differed
// would be judged a liar during an upgrade. docs/developing/VERSIONS.md says what to do instead.
var fingerprints = map[meta.Rules]string{
	8: "00838aba5a29230b4315ac23",
	9: "85979ce6e443a280a4584a01",
}

func TestNoRuleChangesWithoutANewVersion(t *testing.T) {
	for rules := meta.OldestRules; rules <= meta.NewestRules; rules++ {
		got := fingerprint(t, rules)
		if got != fingerprints[rules] {
			t.Errorf("rules %d have the fingerprint %q, and were released with %q", rules, got, fingerprints[rules])
		}
	}
}

// limitsOf lists the bounds that a short run does not reach.
func limitsOf(rules meta.Rules) []int64 {
	limits := []int64{
		meta.MaxName, meta.MaxPath, meta.MaxLocator, meta.MaxXattrValue, meta.MaxXattrs, meta.SmallXattrBytes, meta.MaxHoldName, meta.MaxHolds,
		meta.MaxGroups, meta.MaxLinks, meta.MaxLocks, meta.MaxList, meta.PageBytes, meta.RetrySlots, meta.OwnerEvents, meta.SuperuserEvents,
		meta.MaxSteps, meta.LightSteps, meta.HeavySymlinks, meta.LightSymlinks, meta.LightValue, meta.LightXattrs, meta.LightEventBytes,
		meta.MaxEventPath, meta.MaxFeeds, meta.MaxStubs, meta.MaxPlaces, meta.MaxDeadLeases, meta.RevokeBatch,
		meta.MinTTLMillis, meta.MaxTTLMillis, meta.GraceMillis, meta.RetryKeepMillis, meta.LongestTermSeconds, meta.MaxPeriodSeconds,
		meta.PurgeWork, meta.PurgeRetryMillis, meta.PurgeSessions, meta.PurgeRetries, meta.PurgeEvents, meta.PurgeTurns, meta.PurgeSteps,
		meta.ShareSessions, meta.UserSessions, meta.MaxSessions, meta.ShareHandles, meta.UserHandles, meta.MaxHandles,
		meta.ShareLeases, meta.UserLeases, meta.MaxLeases, meta.ShareRetries, meta.UserRetries, meta.MaxRetries, meta.RetryUnitBytes,
		meta.ShareWatches, meta.UserWatches, meta.MaxWatches, meta.AdminShares,
		wire.MaxReadReplyBytes, meta.LightAnchors, meta.MaxSpread, meta.LightHolders, meta.ReaderLocks, meta.NameLocks,
	}
	if rules >= meta.Rules6 {
		limits = append(limits, meta.SlotCursors, meta.KeptMoves)
		limits = append(limits, meta.SpanMillis, meta.PeriodSpans, meta.TrashDeadlines, meta.TrashFactor, meta.RoomUnit)
		limits = append(limits, meta.MaxCacheMillis, meta.RecallMillis, meta.ContendedMillis, meta.BanMillis, meta.CacheBatch)
		limits = append(limits, meta.ShareCacheLeases, meta.UserCacheLeases, meta.MaxCacheLeases)
	}
	if rules >= meta.Rules7 {
		limits = append(limits, meta.HeavyHolders, meta.OlderStretches, meta.CrowdLocks, meta.FewLocks, meta.AwaitingMark, meta.NoGroup)
	}
	if rules >= meta.Rules8 {
		limits = append(limits, meta.KeptArrivals, meta.FreeRetries, meta.SpareRetries, meta.PurgeFollows, meta.EndSlackMillis)
	}
	if rules >= meta.Rules9 {
		limits = append(limits, meta.AuditPageBytes, meta.TrimPages, meta.MaxAuditLimit)
	}
	return limits
}

// fingerprint runs fixed rounds through the host and the model, which the conformance
// suite holds every variant to, and digests all that an executor would attest.
func fingerprint(t *testing.T, rules meta.Rules) string {
	const rounds, roundsPerCheckpoint = 3000, 25
	machine, err := model.New().Start(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	s := &script{Rand: rand.New(rand.NewPCG(1, 1)), rules: rules, sum: sha256.New(), succeeded: map[meta.Op]bool{}}
	fmt.Fprint(s.sum, limitsOf(rules))
	var changes []record.Batch
	for number := uint64(1); number <= rounds; number++ {
		changes = append(changes, s.play(t, machine, number))
		if number%roundsPerCheckpoint == 0 {
			s.sum.Write(record.Merge(changes...))
			changes = nil
		}
	}
	for op := meta.OpStat; op <= s.lastOp(); op++ {
		fmt.Fprint(s.sum, op.IsBulky())
		if !s.succeeded[op] {
			t.Errorf("%v never succeeded under rules %d, so the fingerprint says little of it", op, rules)
		}
	}
	return fmt.Sprintf("%x", s.sum.Sum(nil)[:12])
}

// script draws the rounds. It shares nothing with other tests, since a change to
// it changes every fingerprint. What later rules add is drawn only under those.
type script struct {
	*rand.Rand
	rules     meta.Rules
	sum       hash.Hash
	chain     []byte
	lastID    uint64
	succeeded map[meta.Op]bool

	// These are the latest that replies have named.
	session uint64
	cursor  uint64
	page    uint64
	inodes  []uint64
	handles []uint64
	leases  []meta.Lease
	trash   []meta.TrashKey
	caches  []uint64
}

func (s *script) lastOp() meta.Op {
	if s.rules < meta.Rules9 {
		return meta.OpReleaseCache
	}
	return meta.LastOp
}

// play returns the round's changes.
func (s *script) play(t *testing.T, machine variant.Machine, number uint64) record.Batch {
	writes, writeOps := s.bundle(false)
	reads, readOps := s.bundle(true)
	round := &wire.Round{
		Rules: uint32(s.rules), WallTime: int64(number) * 1e9, LeaseTime: 40 * number, Seed: wire.Number(number), Purge: number%50 == 0,
		Writes: []*wire.Bundle{{Calls: writes}},
	}
	for _, lease := range s.leases {
		if lease.Deadline <= round.LeaseTime {
			round.Decisions = append(round.Decisions, lease.ID, lease.Deadline)
		}
	}
	if s.rules >= meta.Rules6 {
		// No reply gives the deadline of a cache record.
		for _, timer := range machine.Fired(0, 100, nil) {
			if timer.ID != s.session {
				round.Decisions = append(round.Decisions, timer.ID, timer.Deadline)
			}
		}
	}
	encoded, err := proto.Marshal(round)
	if err != nil {
		t.Fatal(err)
	}
	step := newStep(number, encoded)
	step.commit(&wire.Delivery{Number: number, Hash: wire.RoundHash(s.chain, number, nil)})
	replies := run(t, machine, step, reads)
	s.chain = step.seal(s.chain)
	s.sum.Write(s.chain)
	s.learn(writeOps, step.bundles[0].replies)
	s.learn(readOps, replies)
	return step.results.Changes
}

func (s *script) learn(ops []meta.Op, replies []byte) {
	s.sum.Write(replies)
	for i, encoded := range slices.Collect(wire.Items(replies)) {
		var reply meta.Reply
		if reply.Decode(string(encoded)) != nil || reply.Code != meta.OK {
			continue
		}
		s.succeeded[ops[i]] = true
		if ops[i] == meta.OpOpenSession && s.IntN(20) == 0 || s.session == 0 {
			s.session = reply.Session
		}
		if ops[i] == meta.OpCloseSession {
			s.session = 0
		}
		s.cursor = max(s.cursor, reply.Cursor)
		if s.rules >= meta.Rules6 && ops[i] == meta.OpWatch {
			s.cursor = reply.Cursor // the highest may be of a slot that is free again
		}
		s.inodes = keepLatest(s.inodes, reply.Attr.Inode)
		s.handles = keepLatest(s.handles, reply.Handle)
		s.leases = keepLatest(s.leases, reply.Lease)
		for _, trashed := range reply.Trash {
			s.trash = keepLatest(s.trash, trashed.TrashKey)
		}
		if reply.Audit != nil {
			s.page = (reply.Audit.First + reply.Audit.Next) / 2
		}
		if reply.Cache != nil {
			s.caches = keepLatest(s.caches, reply.Cache.ID)
		}
	}
}

func keepLatest[T comparable](list []T, item T) []T {
	var none T
	if item == none {
		return list
	}
	return append(list[max(len(list)-5, 0):], item)
}

func oneOf[T any](s *script, choices ...T) (choice T) {
	if len(choices) > 0 {
		choice = choices[s.IntN(len(choices))]
	}
	return choice
}

// rarely is zero but for one time in n.
func rarely[T any](s *script, n int, value T) (none T) {
	if s.IntN(n) == 0 {
		return value
	}
	return none
}

func (s *script) bundle(reads bool) (calls []byte, ops []meta.Op) {
	for len(ops) < 12 {
		op := meta.OpStat + meta.Op(s.IntN(int(s.lastOp())))
		if op.IsRead() != reads {
			continue
		}
		if op == meta.OpCloseSession && s.IntN(30) > 0 {
			op = meta.OpKeepAlive
		}
		caller := meta.Caller{Name: "caller", Admin: s.IntN(3) == 0, User: meta.User{UID: s.Uint32N(3), GID: s.Uint32N(2)}}
		call := s.request(op).Append(caller.Append(nil))
		calls = wire.AppendItem(calls, call)
		ops = append(ops, op)
	}
	return calls, ops
}

func (s *script) path() string {
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "..", "."}
	path := oneOf(s, names...)
	for s.IntN(2) == 0 {
		path += "/" + oneOf(s, names...)
	}
	return path
}

func (s *script) request(op meta.Op) *meta.Request {
	s.lastID++
	r := &meta.Request{
		Op: op, Session: s.session, ID: s.lastID - rarely[uint64](s, 30, 1), Flags: rarely(s, 3, meta.Flags(1<<s.IntN(13))),
		At: rarely(s, 3, oneOf(s, s.inodes...)), Path: s.path(), Handle: rarely(s, 8, oneOf(s, s.handles...)), ToPath: s.path(),
		IfInode: rarely(s, 20, oneOf(s, s.inodes...)), Name: oneOf(s, "x", "y"), Value: s.path(),
		Set: meta.Set(1 << s.IntN(9)), Type: meta.TypeFIFO, Mode: oneOf[uint32](s, 0o777, 0o777, 0o1777, 0o2755, 0o600),
		UID: s.Uint32N(3), GID: s.Uint32N(2), Size: s.Uint64N(100), Mtime: s.Int64N(100),
		Access: meta.Access(s.IntN(4)), LeaseMode: meta.LeaseMode(s.IntN(3)), TTL: 10 + s.Uint32N(200), Limit: s.Uint32N(5),
	}
	switch op {
	case meta.OpClose:
		r.Handle = oneOf(s, s.handles...)
	case meta.OpRenew, meta.OpRelease, meta.OpGetLease:
		r.Lease = oneOf(s, s.leases...).ID
	case meta.OpWatch, meta.OpChanges:
		r.Path = rarely(s, 3, r.Path)
		r.Cursor = s.cursor
	case meta.OpCreate:
		r.Prefix = rarely(s, 3, uint8(s.IntN(3)))
	case meta.OpSetQuota, meta.OpSetUsage, meta.OpSetShares:
		r.Size = 1<<20 + s.Uint64N(100)
		r.Files = 1000 + s.Uint64N(100)
		if op == meta.OpSetUsage {
			r.Size = s.Uint64N(100)
			r.Files = s.Uint64N(100)
		}
	case meta.OpSetXattr:
		if s.rules >= meta.Rules6 {
			r.Value += rarely(s, 2, strings.Repeat("v", meta.SmallXattrBytes))
		}
	case meta.OpSetAudit:
		r.Mode, r.Size = s.Uint32N(3), oneOf[uint64](s, 20, meta.MaxAuditLimit, meta.MaxAuditLimit)
	case meta.OpAudit, meta.OpTrimAudit:
		r.Cursor, r.Size = s.page, 0
	case meta.OpDropTrash:
		r = oneOf(s, s.trash...).Request(op)
	case meta.OpSetGauge:
		r.Mode = meta.GaugeSpan
	case meta.OpCache, meta.OpRenewCache, meta.OpReleaseCache:
		r.Session = 0
		r.Value = meta.NumberList(oneOf(s, s.caches...), oneOf(s, s.caches...))
	case meta.OpMkdir:
		if s.rules >= meta.Rules6 && r.LeaseMode == 0 {
			r.Cached = oneOf(s, s.caches...)
		}
	case meta.OpSetLongestTerm:
		r.Period = 1000 + s.Uint64N(100)
	case meta.OpRetain, meta.OpMakeVault:
		r.RetainMode = oneOf(s, meta.Governance, meta.Compliance)
		r.Until = int64(s.lastID/24+5) * 1e9
		r.Period = 5
	}
	if (op == meta.OpAcquire || op == meta.OpGetLease) && s.IntN(2) == 0 {
		r.Handle = oneOf(s, s.handles...)
		r.Space = oneOf(s, meta.Flock, meta.Fcntl)
		r.Start = rarely(s, 3, s.Uint64N(4))
		r.Length = rarely(s, 3, s.Uint64N(4))
	}
	if s.rules >= meta.Rules8 {
		s.addRules8(r)
	}
	if s.rules >= meta.Rules9 {
		s.addRules9(r)
	}
	return r
}

func (s *script) addRules8(r *meta.Request) {
	r.Flags |= rarely(s, 3, meta.Whole<<s.IntN(9))
	if r.Flags&meta.Whole == 0 {
		r.Flags |= rarely(s, 4, meta.Abandon) | rarely(s, 4, meta.IfClosed)
	}
	if r.Session != 0 && r.Op.NeedsID() {
		r.Unanswered = rarely(s, 8, r.ID/2)
	}
	switch r.Op {
	case meta.OpRename:
		r.RetainMode = meta.Governance
		r.Until = int64(s.lastID/24+5) * 1e9
	case meta.OpSetAttr:
		r.Flags |= rarely(s, 3, meta.Override)
	case meta.OpMoves:
		r.Flags |= rarely(s, 2, meta.Arrivals)
	case meta.OpUsage:
		r.Flags |= rarely(s, 2, meta.WithHistory)
	}
}

func (s *script) addRules9(r *meta.Request) {
	switch r.Op {
	case meta.OpStat:
		r.Flags |= rarely(s, 2, meta.WithHistory)
	case meta.OpRename:
		r.Flags |= rarely(s, 3, meta.Hidden|meta.NoReplace)
	case meta.OpSetUsage:
		if s.IntN(2) == 0 {
			r.Flags |= meta.Relative
			r.Start, r.Length = s.Uint64N(100), s.Uint64N(100)
		}
	}
}
