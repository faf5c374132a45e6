package main

import (
	"encoding/base64"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestJSONKeepsBytesThatAreNotUTF8(t *testing.T) {
	_, _, s := startWithSession(t)
	const name, value, hold = "/M\xfcller", "\x80\x81", "c\xff"
	ctx := t.Context()
	must(s.Create(ctx, name, 0o644, client.Content{}))
	must(s.SetXattr(ctx, name, "user.md5", value))
	must(s.Do(ctx, &meta.Request{Op: meta.OpHold, Path: name, Name: hold}))
	must(s.Create(ctx, "/plain\ufffd", 0o644, client.Content{}))
	quoted := func(text string) string { return `"` + base64.StdEncoding.EncodeToString([]byte(text)) + `"` }
	for _, c := range [][2]string{
		{"stat --json " + name, `{"path":"/M\ufffdller","path_base64":` + quoted(name) + `,"inode":`},
		{"stat --json " + name, `"holds_base64":[` + quoted(hold) + `]`},
		{"xattr get --json " + name + " user.md5", `"value_base64":` + quoted(value)},
		{"stat --json /plain\ufffd", "{\"path\":\"/plain\ufffd\",\"inode\":"},
	} {
		var printed strings.Builder
		if err := runLine(t, &printed, c[0]); err != nil || !strings.Contains(printed.String(), c[1]) {
			t.Errorf("%q printed %s without %s: %v", c[0], &printed, c[1], err)
		}
	}
	var printed strings.Builder
	out := newPrinter(&printed, true)
	must(0, out.record(fileRecord{SmallXattrs: []xattrRecord{{"a", "b"}, {"c", value}}}, ""))
	must(0, out.Flush())
	if want := `[{"name":"a","value":"b"},{"name":"c","value":"\ufffd\ufffd","value_base64":` + quoted(value) + `}]}`; !strings.Contains(printed.String(), want) {
		t.Errorf("printed %s", &printed)
	}
}
