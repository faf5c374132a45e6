package s3model

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

const start = 1000 * Day

func on(kind Kind, bucket, key string) Op {
	return Op{Kind: kind, User: Alice, Ref: Ref{Bucket: bucket, Key: key}}
}

func put(bucket, key, body string) Op {
	op := on(Put, bucket, key)
	op.Body = body
	return op
}

func (op Op) but(change func(*Op)) Op {
	change(&op)
	return op
}

// script applies calls one after another.
type script struct {
	*testing.T
	state State
	now   Time
	calls int
}

func newScript(t *testing.T) *script { return &script{T: t, state: testWorld.State(), now: start} }

func (s *script) want(code Code, op Op) Answer {
	s.Helper()
	s.calls++
	var a Answer
	s.state, a = Apply(s.state, op, fmt.Sprint("#", s.calls), s.now)
	if a.Code != code {
		s.Fatalf("%s gave %s, not %q", brief(op), brief(a), code)
	}
	return a
}

func (s *script) lists(op Op, want string) {
	s.Helper()
	op.Kind, op.User, op.Bucket = ListV2, Alice, "plain"
	a := s.want(OK, op)
	var names []string
	for _, e := range a.Entries {
		names = append(names, e.Name)
	}
	if a.Truncated {
		names = append(names, "...")
	}
	if got := strings.Join(names, " "); got != want {
		s.Errorf("%s listed %q, not %q", brief(op), got, want)
	}
}

func TestListingsAreInByteOrder(t *testing.T) {
	s := newScript(t)
	for _, key := range []string{"a0", "a/c/d", "a/b", "a.b", "a-/c", "m/"} {
		s.want(OK, put("plain", key, ""))
	}
	s.want(OK, on(MountMkdir, "plain", "e"))
	s.lists(Op{Max: 9}, "a-/c a.b a/b a/c/d a0 m/")
	s.lists(Op{Max: 9, Delimiter: "/"}, "a-/ a.b a/ a0 e/ m/")
	s.lists(Op{Max: 2, Delimiter: "/", After: "a-/"}, "a.b a/ ...")
	s.lists(Op{Max: 3, Delimiter: "/", After: "a/b"}, "a0 e/ m/")
	s.lists(Op{Max: 9, Delimiter: "/", Prefix: "a/"}, "a/b a/c/")
	s.lists(Op{Max: 9, Delimiter: "/", Prefix: "m/"}, "m/")
	s.lists(Op{Max: 9, Delimiter: "/", Prefix: "e/"}, "")
	s.lists(Op{Max: 9, Delimiter: "c"}, "a-/c a.b a/b a/c a0 m/")
	s.lists(Op{Max: 0}, "")
}

func TestDirectoriesComeAndGo(t *testing.T) {
	s := newScript(t)
	s.want(OK, put("plain", "a/b/c", "x"))
	s.want(InvalidBucketState, put("plain", "a", "x"))
	s.want(InvalidBucketState, put("plain", "a/b/c/", ""))
	s.want(NoSuchKey, on(Get, "plain", "a/"))
	s.want(OK, put("plain", "a/", ""))
	s.want(OK, on(Delete, "plain", "a/b/c"))
	s.want(ENOENT, on(MountRmdir, "plain", "a/b"))
	s.want(BucketNotEmpty, on(DeleteBucket, "plain", ""))
	s.want(OK, on(Delete, "plain", "a/"))
	s.want(OK, on(MountMkdir, "plain", "a"))
	s.want(OK, put("plain", "a/b", "x"))
	s.want(OK, on(Delete, "plain", "a/b"))
	s.lists(Op{Max: 9, Delimiter: "/"}, "a/")
	s.want(OK, on(Delete, "plain", "a/"))
	s.want(OK, on(DeleteBucket, "plain", ""))
}

func TestLocksHoldThroughBothInterfaces(t *testing.T) {
	s := newScript(t)
	locked := put("lock", "k", "x").but(func(op *Op) { op.Mode, op.Until = Compliance, start+Day })
	version := s.want(OK, locked).Version
	if again := s.want(OK, locked).Version; again != version {
		t.Errorf("a repeated PUT gave the version %s, not %s", again, version)
	}
	remove := on(Delete, "lock", "k").but(func(op *Op) { op.User, op.Version, op.Bypass = Operator, version, true })
	s.want(AccessDenied, remove)
	s.want(AccessDenied, locked.but(func(op *Op) { op.Until++ }))
	s.want(AccessDenied, on(PutTags, "lock", "k"))
	s.want(EPERM, on(MountWrite, "lock", "k"))
	s.want(EPERM, on(MountUnlink, "lock", "k"))
	s.want(EPERM, on(MountRename, "lock", "l").but(func(op *Op) { op.From.Key = "k" }))
	s.now += Day - 1
	s.want(AccessDenied, remove)
	s.now++
	s.want(AccessDenied, put("lock", "k", "y"))
	s.want(AccessDenied, on(Delete, "lock", "k"))
	s.want(OK, remove)
	s.want(NoSuchKey, on(Get, "lock", "k"))

	version = s.want(OK, put("default", "k", "x")).Version
	remove.Bucket, remove.Version = "default", version
	s.want(AccessDenied, remove.but(func(op *Op) { op.User = Alice }))
	s.want(OK, remove)
	s.want(OK, put("default", "a/exempt", "x"))
	s.want(OK, put("default", "a/exempt", "y"))
	s.want(OK, on(Delete, "default", "a/exempt"))
}

func TestAVaultLocksObjectsAtOnceAndFilesWhenTheySettle(t *testing.T) {
	s := newScript(t)
	s.want(AccessDenied, put("vault", "o", "x").but(func(op *Op) { op.Mode, op.Until = Governance, start+2*Day }))
	s.want(OK, put("vault", "o", "x"))
	s.want(EPERM, on(MountUnlink, "vault", "o"))
	s.want(OK, on(MountWrite, "vault", "f"))
	s.want(NoSuchRetention, on(GetRetention, "vault", "f"))
	s.now += 2 * Second
	if a := s.want(OK, on(GetRetention, "vault", "f")); a.Mode != Compliance || a.Until != At(s.now+Day) {
		t.Errorf("a settled file has %s", brief(a))
	}
	s.now += Day
	s.want(EPERM, on(MountWrite, "vault", "f"))
	s.want(OK, on(MountUnlink, "vault", "f"))
}

func TestETagsAndRanges(t *testing.T) {
	s := newScript(t)
	if a := s.want(OK, put("plain", "k", "abc")); a.ETag != "900150983cd24fb0d6963f7d28e17f72" {
		t.Errorf("a PUT's ETag is %s", a.ETag)
	}
	for header, want := range map[string]string{"1-1": "b", "1-": "bc", "-2": "bc", "-9": "abc", "2-9": "c", "2-1": "abc", "0-0,2-2": "abc"} {
		if a := s.want(OK, on(Get, "plain", "k").but(func(op *Op) { op.Range = header })); a.Body != want {
			t.Errorf("the range %s gave %q, not %q", header, a.Body, want)
		}
	}
	s.want(InvalidRange, on(Get, "plain", "k").but(func(op *Op) { op.Range = "3-" }))
	s.want(OK, on(MountWrite, "plain", "f").but(func(op *Op) { op.Body = "abc" }))
	if a := s.want(OK, on(Head, "plain", "f")); a.ETag != "ba7816bf8f01cfea414140de5dae2223-1" {
		t.Errorf("a file's ETag is %s", a.ETag)
	}
}

// TestEachDoubtIsNoWiderThanItsCause has pairs of histories that differ in one thing.
func TestEachDoubtIsNoWiderThanItsCause(t *testing.T) {
	// A tick is a second here.
	call := func(begin, end int64, op Op, a Answer) Call {
		return Call{op, a, begin, end, Span{start + Time(begin)*Second, start + Time(end)*Second}}
	}
	stored := Answer{ETag: md5Of("")}
	unknown, absent := Answer{Code: Unknown}, Answer{Code: NoSuchKey}
	list := on(ListV2, "plain", "").but(func(op *Op) { op.Max, op.Delimiter = 9, "/" })
	page := func(names ...string) Answer {
		var a Answer
		for _, name := range names {
			e := Entry{Name: name}
			if !isDir(name) {
				e.ETag = md5Of("")
			}
			a.Entries = append(a.Entries, e)
		}
		return a
	}
	head := on(Head, "plain", "a")
	putA, putB := call(1, 2, put("plain", "a", ""), stored), call(13, 14, put("plain", "b", ""), stored)
	deleteA := call(11, 12, on(Delete, "plain", "a"), Answer{})
	lockA := call(1, 2, put("lock", "a", "").but(func(op *Op) { op.Mode, op.Until = Compliance, start+10*Second }), Answer{ETag: md5Of(""), Version: "v"})
	unlinkA := on(MountUnlink, "lock", "a")
	tagA := on(PutTags, "lock", "a")
	byDefault := call(1, 2, put("default", "k", ""), Answer{ETag: md5Of(""), Version: "v"})
	shows := func(tick int64, after Time) Call {
		return call(tick, tick+1, on(GetRetention, "default", "k"), Answer{Mode: Governance, Until: At(start + Day + after)})
	}
	for name, c := range map[string]struct{ allowed, wrong []Call }{
		"a write with no answer comes late, but does not go again": {
			[]Call{call(1, 2, put("plain", "a", ""), unknown), call(3, 4, head, absent), call(5, 6, head, stored)},
			[]Call{call(1, 2, put("plain", "a", ""), unknown), call(3, 4, head, stored), call(5, 6, head, absent)},
		},
		"a page shows keys that never met, but only if it overlaps both": {
			[]Call{putA, deleteA, putB, call(10, 15, list, page("a", "b"))},
			[]Call{putA, deleteA, putB, call(15, 16, list, page("a", "b"))},
		},
		"a page misses a key that went, but none that was only replaced": {
			[]Call{putA, deleteA, putB, call(10, 15, list, page())},
			[]Call{putA, call(11, 12, put("plain", "a", ""), stored), call(10, 15, list, page())},
		},
		"a write's directory shows early, but not before the write": {
			[]Call{call(1, 6, put("plain", "a/b", ""), stored), call(2, 3, list, page("a/")), call(4, 5, on(Head, "plain", "a/b"), absent)},
			[]Call{call(4, 6, put("plain", "a/b", ""), stored), call(2, 3, list, page("a/"))},
		},
		"a dead write leaves its directory, but a refused one does not": {
			[]Call{call(1, 2, put("plain", "a/b", "").but(func(op *Op) { op.IfMatch = "*" }), unknown), call(3, 4, list, page("a/"))},
			[]Call{call(1, 2, put("plain", "a/b", "").but(func(op *Op) { op.IfMatch = "*" }), absent), call(3, 4, list, page("a/"))},
		},
		"a lock ends during a call, but not before its time": {
			[]Call{lockA, call(9, 11, unlinkA, Answer{})},
			[]Call{lockA, call(8, 9, unlinkA, Answer{})},
		},
		"a lock that has ended does not return": {
			[]Call{lockA, {tagA, Answer{Code: AccessDenied}, 3, 4, Span{start, start + Day}}, {tagA, Answer{}, 5, 6, Span{start, start + Day}}},
			[]Call{lockA, {tagA, Answer{}, 3, 4, Span{start, start + Day}}, {tagA, Answer{Code: AccessDenied}, 5, 6, Span{start, start + Day}}},
		},
		"a default is a little long, but never short": {
			[]Call{byDefault, shows(3, 30*Second)},
			[]Call{byDefault, shows(3, 0)},
		},
		"a default's date stays once it is shown": {
			[]Call{byDefault, shows(3, 30*Second), shows(5, 30*Second)},
			[]Call{byDefault, shows(3, 30*Second), shows(5, 31*Second)},
		},
	} {
		if err := Check(testWorld, c.allowed, patience); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := Check(testWorld, c.wrong, patience); !errors.Is(err, ErrWrong) {
			t.Errorf("%s: the wrong history gave %v", name, err)
		}
	}
}
