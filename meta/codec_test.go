package meta

import (
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
)

// fullRequest sets every field, each to a value of its own.
func fullRequest() Request {
	return Request{
		Op: OpSetAttr, Flags: allFlags &^ Abandon, Session: math.MaxUint64, ID: 4, At: 5, Path: "a/b", Handle: 6, ToAt: 7, ToPath: "c",
		IfInode: 8, IfVersion: 9, Name: "\xff", Value: "\x00", Set: allSet, Type: TypeBlockDevice, Mode: 0o7777,
		UID: math.MaxUint32, GID: 10, Size: math.MaxInt64, Device: 11, Atime: math.MinInt64, Mtime: -1, Digest: Digest{31: 1},
		Access: Read | Write, LeaseMode: Exclusive, TTL: 12, Lease: 13, Limit: MaxList, Cursor: 14,
		RetainMode: Governance, Until: 15, Period: 16, As: &User{UID: 17, GID: 18, Groups: []uint32{19, 20}},
		Space: Fcntl, Start: 21, Length: 22, HintAt: 23, HintName: "h", Prefix: 255, Files: math.MaxInt64,
		IfTarget: 25, IfTargetVersion: 26, Unanswered: 1,
	}
}

func TestEveryFieldRoundTrips(t *testing.T) {
	full := fullRequest()
	// Cached excludes LeaseMode, and needs a write and a TTL.
	requests := []Request{full, {Op: OpUnlink, Cached: 24, TTL: MaxCacheMillis}}
	for field, value := range reflect.ValueOf(full).Fields() {
		if field.Name == "Cached" {
			continue
		}
		if value.IsZero() {
			t.Fatalf("fullRequest does not set %s", field.Name)
		}
		alone := Request{Op: OpStat, Session: 1}
		reflect.ValueOf(&alone).Elem().FieldByIndex(field.Index).Set(value)
		alone.ID = max(alone.ID, 1)
		if alone.Start != 0 || alone.Length != 0 {
			alone.Space = Fcntl
		}
		if alone.Unanswered != 0 {
			alone.Op = OpUnlink
		}
		requests = append(requests, alone)
	}
	for _, want := range requests {
		got := fullRequest() // Decode must overwrite all of it
		got.Cached = 25
		if err := got.Decode(string(want.Append(nil))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestWireBytes(t *testing.T) {
	request := Request{Op: OpAcquire, Path: "f", Session: 300, ID: 1, TTL: 100, LeaseMode: Shared}
	if got, want := string(request.Append([]byte("before"))), "before\x1e\x1f\x01f\xac\x02\x01\x64\x01"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestMalformedRequests(t *testing.T) {
	full := fullRequest()
	encoded := string(full.Append(nil))
	cases := map[string]string{
		"a byte too many":       encoded + "\x00",
		"an unknown field":      "\x01\x80\x80\x80\x80\x80\x10",
		"a hint of zero":        "\x01\x80\x80\x80\x80\x80\x01\x00",
		"an empty hint":         "\x01\x80\x80\x80\x80\x80\x02\x00",
		"a prefix of zero":      "\x01\x80\x80\x80\x80\x80\x04\x00",
		"a prefix over 255":     "\x01\x80\x80\x80\x80\x80\x04\x80\x02",
		"zero files":            "\x01\x80\x80\x80\x80\x80\x08\x00",
		"a missing lock space":  "\x01\x80\x80\x80\x80\x10",
		"a lock space of zero":  "\x01\x80\x80\x80\x80\x10\x00",
		"a start of zero":       "\x01\x80\x80\x80\x80\x20\x00",
		"a length of zero":      "\x01\x80\x80\x80\x80\x40\x00",
		"a TTL beyond 32 bits":  "\x01\x08\x80\x80\x80\x80\x10",
		"a number over 64 bits": "\x01\x02" + strings.Repeat("\xff", 9) + "\x02",
		"an endless number":     "\x01\x02" + strings.Repeat("\x80", 11),
		"a short digest":        "\x01\x80\x80\x02\x01x",
		"a huge length":         "\x01\x01" + strings.Repeat("\xff", 9) + "\x01",
		"too many groups":       "\x01\x80\x80\x80\x80\x08\x00\x00\x41" + strings.Repeat("\x01", MaxGroups+1),
	}
	for n := range len(encoded) {
		cases["cut to "+encoded[:n]] = encoded[:n]
	}
	for name, src := range cases {
		if err := new(Request).Decode(src); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q: got %v", name, err)
		}
	}
}

func TestOnlyAnAdministratorActsForAnother(t *testing.T) {
	request := Request{Op: OpStat, As: &User{UID: 7, Groups: []uint32{8}}}
	caller := Caller{Name: "n", User: User{UID: 1, GID: 2, Groups: []uint32{3}}}
	var call Call
	if err := call.Decode(string(request.Append(caller.Append(nil)))); !errors.Is(err, NotPermitted) {
		t.Errorf("a user acting for another: got %v", err)
	}
	caller.Admin = true
	want := Call{Caller{Name: "n", Admin: true, User: *request.As}, Request{Op: OpStat}}
	if err := call.Decode(string(request.Append(caller.Append(nil)))); err != nil || !reflect.DeepEqual(call, want) {
		t.Errorf("got %+v, %v; want %+v", call, err, want)
	}
}

func TestTheLargestRequestFits(t *testing.T) {
	request := fullRequest()
	request.Op, request.Value, request.Name = OpSetXattr, strings.Repeat("v", MaxXattrValue), strings.Repeat("n", MaxName)
	request.Path, request.ToPath = strings.Repeat("p", MaxPath), strings.Repeat("p", MaxPath)
	request.HintName = request.Name
	request.As.Groups = make([]uint32, MaxGroups)
	if size, err := len(request.Append(nil)), request.Check(); err != nil || size > MaxRequestBytes {
		t.Errorf("%d bytes, %v", size, err)
	}
}

// FuzzRequest checks that any bytes give an error that a client can be sent, or
// a request that survives being encoded again.
func FuzzRequest(f *testing.F) {
	full := fullRequest()
	f.Add(string(full.Append(nil)))
	f.Add("\x01\x00")
	f.Fuzz(func(t *testing.T, src string) {
		var first, second Request
		if err := first.Decode(src); err != nil {
			if !errors.Is(err, Invalid) && !errors.Is(err, NameTooLong) {
				t.Fatalf("an error without a code: %v", err)
			}
			return
		}
		encoded := first.Append(nil)
		if err := second.Decode(string(encoded)); err != nil || !reflect.DeepEqual(first, second) || len(encoded) > len(src) {
			t.Fatalf("%+v became %x, and then %+v, %v", first, encoded, second, err)
		}
	})
}

// FuzzCall checks that no request can change who its caller is, unless that is
// an administrator.
func FuzzCall(f *testing.F) {
	full := fullRequest()
	f.Add("name", true, uint32(1), string(full.Append(nil)))
	f.Add("", false, uint32(0), "\x01\x00")
	f.Fuzz(func(t *testing.T, name string, admin bool, uid uint32, request string) {
		var call Call
		_ = call.Decode(request) // bytes with no proper caller must not panic either
		caller := Caller{Name: name, Admin: admin, User: User{UID: uid, GID: ^uid, Groups: []uint32{uid}}}
		if call.Decode(string(caller.Append(nil))+request) != nil {
			return
		}
		got := call.Caller
		if call.As != nil || call.Check() != nil || got.Name != name || got.Admin != admin || !admin && !reflect.DeepEqual(got, caller) {
			t.Fatalf("%+v became %+v", caller, call)
		}
	})
}
