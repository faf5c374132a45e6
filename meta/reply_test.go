package meta

import (
	"errors"
	"reflect"
	"strings"
	"testing"
)

// These bytes are written by hand from spec/SPEC.md §2 and §4.
var (
	plainRecord = "\x01\xa4\x03\x00\x00\x01\x00\x01\x00\x00\x00\x00\x00"
	fullRecord  = "\x02\xff\x07\x03\x04\x05\x06\x07\x08" + "\xc8\x01\x01\x04" + "\xff" + strings.Repeat("d", 32) +
		"\x01L\x01T\x09\x0a" + "\x01\x16\x02\x0c" + "\x02\x01a\x01b"
	fullReply = "\x00" + "\x01\x02" + sized(fullRecord) + "\x02\x01x\x03" + sized(plainRecord) + "\x02\x01y\x04" + sized(plainRecord) +
		"\x03" + "\x04\x05" + "\x05\x01\x00\x00\x00\x00\x00\x00\x02" + "\x06\x07\x08\x02\x09" + "\x07\x01v" + "\x08\x01m\x08\x01n" +
		"\x09\x0a\x05\x03\x01c\x0b\x0c\x01p" + "\x0a\x0d"
)

func sized(s string) string { return string(appendString(nil, s)) }

func TestEverySectionIsDecoded(t *testing.T) {
	var got Reply
	if err := got.Decode(fullReply); err != nil {
		t.Fatal(err)
	}
	listed := map[string]Attr{}
	for name, attr := range got.Page.All() {
		listed[name] = *attr
	}
	plain := func(n uint64) Attr {
		return Attr{Inode: n, Type: TypeFile, Mode: 0o644, Nlink: 1, Parent: 1, Version: n}
	}
	if want := (map[string]Attr{"x": plain(3), "y": plain(4)}); !reflect.DeepEqual(listed, want) {
		t.Errorf("listed %+v, want %+v", listed, want)
	}
	want := Reply{
		Attr: Attr{
			Inode: 2, Type: TypeDirectory, Mode: 0o1777, UID: 3, GID: 4, Nlink: 5, Size: 6, Parent: 7, Version: 10,
			Ctime: 100, Mtime: 99, Atime: 102, Digest: Digest([]byte(strings.Repeat("d", 32))), Locator: "L", Text: "T",
			Device: 9, Xattrs: 10, RetainMode: Governance, RetainUntil: 11, DefaultMode: Compliance, DefaultPeriod: 12,
			Holds: []string{"a", "b"}, Watched: true,
		},
		Page: Page{sections: got.Page.sections, Len: 2, Last: "y"}, More: true, Session: 5, Handle: 1<<56 + 2,
		Lease: Lease{7, 8, Exclusive, 9}, Value: "v", Names: []string{"m", "n"},
		Events: []Event{{10, EventChanged, -2, "c", 11, 12, "p", EventDetail{}}}, Cursor: 13,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
	if err := got.Decode("\x01"); err != nil || !reflect.DeepEqual(got, Reply{Code: NotFound}) {
		t.Errorf("an error, decoded over the last reply: got %+v, %v", got, err)
	}
}

// These bytes are written by hand from spec/SPEC.md §6.
var rules4Reply = "\x00" + "\x02\x01x\x03" + sized(plainRecord) + "\x0c\x01a\x01b\x0c\x01c\x00" + "\x02\x01y\x04" + sized(plainRecord) +
	"\x09\x0a\x05\x03\x01c\x0b\x0c\x01p" + "\x0d\x13\x10\x02\x03\x01t\x05" + "\x09\x0b\x01\x00\x00\x00\x02\x00" +
	"\x0e\x02\x01\x06\x04\x05" + "\x0f\x06\x02\x07\x08" + "\x10\x09\x02n/"

func TestTheSectionsOfRules4AreDecodedAndGlobalized(t *testing.T) {
	var got Reply
	err := got.Decode(rules4Reply)
	if err != nil {
		t.Fatal(err)
	}
	got.Globalize(1)
	xattrs := map[string][]Xattr{}
	for name, attr := range got.Page.All() {
		xattrs[name] = attr.SmallXattrs
	}
	if want := (map[string][]Xattr{"x": {{"a", "b"}, {"c", ""}}, "y": nil}); !reflect.DeepEqual(xattrs, want) {
		t.Errorf("listed %+v, want %+v", xattrs, want)
	}
	const cell = 1 << numberBits
	want := Reply{
		Page: Page{sections: got.Page.sections, cell: 1, Len: 2, Last: "y"},
		Events: []Event{
			{10, EventChanged, -2, "c", 11, cell + 12, "p", EventDetail{OpRetain, Override, 2, -2, "t", cell + 5}},
			{Sequence: 11, Kind: EventCreated, Inode: cell + 2},
		},
		Usage: Usage{cell + 2, -1, 3, 4, 5}, Vault: Vault{cell + 6, Compliance, 7, 8}, Places: []Place{{cell + 9, "n/"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
	for _, stray := range []string{"\x00\x0c\x01a\x01b", "\x00\x0d\x13\x10\x02\x03\x01t\x05"} {
		err := got.Decode(stray)
		if !errors.Is(err, ErrMalformed) {
			t.Errorf("%q, which follows no entry or event: got %v", stray, err)
		}
	}
}

func TestMalformedReplies(t *testing.T) {
	cases := []string{"", string(rune(LastCode + 1)), "\x00\x0b", "\x00\x05short", "\x00\x02\x01x\x03\x09", "\x00\x01\x02" + sized(fullRecord+"\x00")}
	for n := range len(fullRecord) {
		cases = append(cases, "\x00\x01\x02"+sized(fullRecord[:n]))
	}
	for _, src := range cases {
		if err := new(Reply).Decode(src); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q: got %v", src, err)
		}
	}
}

// FuzzReply checks that no bytes crash a client, or list more than they say.
func FuzzReply(f *testing.F) {
	f.Add(fullReply)
	f.Add(rules4Reply)
	f.Fuzz(func(t *testing.T, src string) {
		var reply Reply
		if reply.Decode(src) != nil {
			return
		}
		listed, last := 0, ""
		for name := range reply.Page.All() {
			listed, last = listed+1, name
		}
		if listed > reply.Page.Len || listed == reply.Page.Len && last != reply.Page.Last {
			t.Fatalf("listed %d entries up to %q of %+v", listed, last, reply.Page)
		}
	})
}
