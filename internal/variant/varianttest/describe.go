package varianttest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

var flagNames = []string{
	"Follow", "NoReplace", "Exchange", "MustExist", "Override", "Default", "Created", "Direct", "Heavy", "AndOpen", "AndSet", "WithXattrs", "WithDetails", "Abandon", "IfClosed", "Missed",
	"Whole", "Resume", "AndRetain", "AndHold", "NoSymlinks", "NoLocator", "Stepwise", "WithHistory", "Arrivals", "Hidden", "Relative",
}

// symbols names the values of the enumerations, from 1, or their bits, from
// the lowest.
var symbols = map[reflect.Type][]string{
	reflect.TypeFor[meta.Flags]():      flagNames,
	reflect.TypeFor[meta.Set]():        {"Mode", "UID", "GID", "Size", "Content", "Atime", "Mtime", "AtimeNow", "MtimeNow"},
	reflect.TypeFor[meta.Access]():     {"read", "write"},
	reflect.TypeFor[meta.Type]():       {"file", "directory", "symlink", "fifo", "socket", "char", "block"},
	reflect.TypeFor[meta.LeaseMode]():  {"shared", "exclusive"},
	reflect.TypeFor[meta.LockSpace]():  {"flock", "fcntl"},
	reflect.TypeFor[meta.RetainMode](): {"governance", "compliance"},
	reflect.TypeFor[meta.EventKind]():  {"created", "removed", "moved-from", "moved-to", "changed", "opened", "closed", "ordered", "refused", "barred"},
}

func isBitSet(v reflect.Value) bool {
	switch v.Interface().(type) {
	case meta.Flags, meta.Set, meta.Access:
		return true
	}
	return false
}

func describeCall(c *meta.Call) string {
	return strings.TrimSpace(c.Caller.Name + " " + c.Op.String() + " " + describeFields(c.Request))
}

// describeFields prints the fields of a struct that are not zero.
func describeFields(of any) string {
	var words []string
	for field, v := range reflect.ValueOf(of).Fields() {
		if !v.IsZero() && (field.Name != "Op" || reflect.TypeOf(of) != reflect.TypeFor[meta.Request]()) {
			words = append(words, strings.ToLower(field.Name)+"="+describeValue(field.Name, v))
		}
	}
	return strings.Join(words, " ")
}

func describeValue(field string, v reflect.Value) string {
	names, isSymbol := symbols[v.Type()]
	if isSymbol {
		var set []string
		for i, name := range names {
			if isBitSet(v) && v.Uint()>>i&1 != 0 || !isBitSet(v) && v.Uint() == uint64(i+1) {
				set = append(set, name)
			}
		}
		return strings.Join(set, "+")
	}
	switch value := v.Interface().(type) {
	case string:
		return describeString(value)
	case int64:
		if field == "Files" || field == "Bytes" || field == "Term" || field == "Used" {
			return fmt.Sprint(value)
		}
		return time.Duration(value).String()
	case meta.Digest:
		return fmt.Sprintf("%x", bytes.TrimRight(value[:], "\x00"))
	case meta.EventDetail, page.Image:
		return "(" + describeFields(value) + ")"
	}
	switch field {
	case "Mode":
		return fmt.Sprintf("%#o", v.Uint())
	case "Cursor", "Sequence":
		return describeCursor(v.Uint())
	case "Handle":
		return fmt.Sprintf("%#x", v.Uint())
	}
	return fmt.Sprint(v.Interface())
}

// describeCursor sets a cursor's slot apart, if it has one.
func describeCursor(cursor uint64) string {
	if cursor < meta.SlotCursors {
		return fmt.Sprint(cursor)
	}
	return fmt.Sprintf("%d:%d", cursor/meta.SlotCursors, cursor%meta.SlotCursors)
}

func describeString(s string) string {
	const longest, head = 80, 32
	if len(s) > longest {
		return fmt.Sprintf("%s...(%d bytes)", describeString(s[:head]), len(s))
	}
	if s == "" || strings.ContainsFunc(s, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return strconv.QuoteToASCII(s)
	}
	return s
}

// arrivalsTag tells an empty list of arrivals from one of moves (§6).
const arrivalsTag = 22

// describeReply prints the code, and then a line for each section.
func describeReply(encoded []byte) string {
	var r meta.Reply
	err := r.Decode(string(encoded))
	if err != nil {
		return fmt.Sprintf("malformed reply %x", encoded)
	}
	lines := []string{r.Code.String()}
	add := func(present bool, format string, args ...any) {
		if present {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	add(r.Attr.Inode != 0, "attr %s", describeFields(r.Attr))
	for name, attr := range r.Page.All() {
		add(true, "entry %s %s", describeString(name), describeFields(*attr))
	}
	for _, name := range r.Names {
		add(true, "name %s", describeString(name))
	}
	for _, event := range r.Events {
		add(true, "event %s", describeFields(event))
	}
	for _, place := range r.Places {
		add(true, "place %s", describeFields(place))
	}
	for i := range r.Trash {
		lines = append(lines, describeTrashed(&r.Trash[i]))
	}
	add(r.More, "more")
	add(r.Session != 0, "session %d", r.Session)
	add(r.Handle != 0, "handle %#x", r.Handle)
	add(r.Lease.ID != 0, "lease %s", describeFields(r.Lease))
	add(r.Range != meta.Range{}, "range %s", describeFields(r.Range))
	add(r.Value != "", "value %s", describeString(r.Value))
	add(r.Cursor != 0, "cursor %s", describeCursor(r.Cursor))
	add(r.Usage.Account != 0, "usage %s", describeFields(r.Usage))
	if r.Cache != nil {
		add(true, "cache %d %s", r.Cache.ID, describeFields(r.Cache.Directory))
	}
	add(r.Vault.Inode != 0, "vault %s", describeFields(r.Vault))
	if r.Gauges != nil {
		lines = append(lines, strings.TrimSpace("gauges "+describeFields(*r.Gauges)))
	}
	if r.History != nil {
		lines = append(lines, "history "+describeFields(*r.History))
	}
	if r.Touched != nil {
		lines = append(lines, "touched "+time.Duration(*r.Touched).String())
	}
	if r.Audit != nil {
		lines = append(lines, describeAudit(*r.Audit)...)
	}
	switch {
	case r.Moves == nil:
	case encoded[1] == arrivalsTag:
		add(true, "arrivals leap=%d count=%d %v", r.Moves.Leap, r.Moves.Count, r.Moves.Arrivals)
	default:
		add(true, "moves leap=%d count=%d directories=%v", r.Moves.Leap, r.Moves.Count, r.Moves.Directories)
	}
	return strings.Join(lines, "\n")
}

// describeReplies prints two replies from where they first differ.
func describeReplies(got, want []byte) string {
	const shownLines, shownBytes = 6, 100
	gotLines, wantLines := strings.Split(describeReply(got), "\n"), strings.Split(describeReply(want), "\n")
	line, offset := max(commonPrefix(gotLines, wantLines)-1, 0), max(commonPrefix(got, want)-shownBytes/2, 0)
	side := func(lines []string, encoded []byte) string {
		return fmt.Sprintf("%d bytes, %d lines; from line %d:\n\t%s\n\tfrom byte %d: %x", len(encoded), len(lines), line+1,
			strings.Join(lines[line:min(line+shownLines, len(lines))], "\n\t"), offset, encoded[offset:min(offset+shownBytes, len(encoded))])
	}
	return "got " + side(gotLines, got) + "\nwant " + side(wantLines, want)
}

func commonPrefix[T comparable](a, b []T) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// numberOf returns the number that follows the table's letter in a key.
func numberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func describeKey(key []byte) string {
	switch {
	case len(key) > 0 && key[0] == 'u':
		return "u/" + describeString(string(key[1:]))
	case len(key) < 9:
		return describeString(string(key))
	case len(key) == 9:
		return fmt.Sprintf("%c/%d", key[0], numberOf(key))
	case key[0] == 'h' || key[0] == 'r' || key[0] == 'w':
		return fmt.Sprintf("%c/%d/%#x", key[0], numberOf(key), key[9:])
	case key[0] == 't' && len(key) >= 26:
		return fmt.Sprintf("t/%d/%d/%s/%d", numberOf(key), numberOf(key[8:]), describeString(string(key[17:len(key)-9])), numberOf(key[len(key)-9:]))
	case (key[0] == 'b' || key[0] == 'c') && len(key) == 17:
		return fmt.Sprintf("%c/%d/%d", key[0], numberOf(key), numberOf(key[8:]))
	case key[0] == 'p' && len(key) > 17:
		return fmt.Sprintf("p/%d/%d/%s", numberOf(key), numberOf(key[8:]), describeString(string(key[17:])))
	}
	return fmt.Sprintf("%c/%d/%s", key[0], numberOf(key), describeString(string(key[9:])))
}

func describeChange(c record.Change) string {
	if c.Deleted {
		return "delete " + describeKey(c.Key)
	}
	return strings.TrimSpace(fmt.Sprintf("put %s % .120x", describeKey(c.Key), c.Value))
}

// describeBatches prints the first few differences between two sorted batches.
func describeBatches(got, want record.Batch) string {
	const shown = 8
	var lines []string
	show := func(c, other record.Change, present bool) string {
		if !present {
			return "nothing"
		}
		if c.Key[0] == 'f' && !c.Deleted {
			return "put " + describeKey(c.Key) + "\n\t     " + describePageDifference(page.Page(c.Value), page.Page(other.Value))
		}
		return describeChange(c) + "\n\t     " + model.Describe(c)
	}
	for len(lines) < shown {
		g, afterGot, moreGot := got.Next()
		w, afterWant, moreWant := want.Next()
		if !moreGot && !moreWant {
			break
		}
		inGot := moreGot && (!moreWant || bytes.Compare(g.Key, w.Key) <= 0)
		inWant := moreWant && (!moreGot || bytes.Compare(w.Key, g.Key) <= 0)
		if inGot != inWant || g.Deleted != w.Deleted || !bytes.Equal(g.Value, w.Value) {
			lines = append(lines, fmt.Sprintf("\tgot  %s\n\twant %s", show(g, w, inGot), show(w, g, inWant)))
		}
		if inGot {
			got = afterGot
		}
		if inWant {
			want = afterWant
		}
	}
	return strings.Join(lines, "\n\n")
}
