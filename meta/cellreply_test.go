package meta

import (
	"reflect"
	"testing"
)

func TestAReplysBytesGetTheSameNumbersAsItsFields(t *testing.T) {
	attr := func(inode byte) string { return string([]byte{inode, 12, 2, 7, 3, 4, 1, 0, 9, 5, 2, 2, 2, 0}) }
	trashed := Trashed{TrashKey: TrashKey{7, Place{8, "name"}, 11}, Account: 9, Caller: "ada", Attr: Attr{Inode: 10, Version: 11}}
	reply := TrashReply([]Trashed{trashed}, true, 5)
	for _, section := range []struct {
		tag  byte
		body string
	}{
		{tagAttr, attr(byte(Root))}, {tagEntry, "\x01a" + attr(20)}, {tagXattr, "\x01k\x01v"}, {tagEntry, "\x01b" + attr(21)},
		{tagSession, "\x05"}, {tagHandle, "12345678"}, {tagLease, "\x06\x07\x01\x08"}, {tagValue, "\x01v"}, {tagName, "\x01n"},
		{tagEvent, "\x02\x01\x04\x01c\x05\x06\x01p"}, {tagDetail, "\x08\x00\x02\x02\x01t\x09"}, {tagRange, "\x02\x03"},
		{tagUsage, "\x02\x04\x04\x05\x06"}, {tagVault, "\x02\x01\x03\x04"}, {tagPlace, "\x02\x01p"}, {tagMoves, "\x02\x03\x02\x04\x05"},
		{tagGauges, "\x02\x02\x02\x02\x02\x02\x02\x02\x02"}, {tagCache, "\x09" + attr(22)},
	} {
		reply = append(append(reply, section.tag), section.body...)
	}
	fieldsOf := func(encoded []byte, cell int) (p Reply, entries []Entry) {
		if err := p.Decode(string(encoded)); err != nil {
			t.Fatal(err)
		}
		p.Globalize(cell)
		for name, attr := range p.Page.All() {
			entries = append(entries, Entry{name, *attr})
		}
		p.Page = Page{}
		return p, entries
	}
	want, wantEntries := fieldsOf(reply, 3)
	got, entries := fieldsOf(WithNumbersInCell(3, reply), 0)
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(entries, wantEntries) {
		t.Errorf("got  %+v %+v\nwant %+v %+v", got, entries, want, wantEntries)
	}
}
