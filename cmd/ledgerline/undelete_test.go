package main

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"ledgerline/client/archive"
	"ledgerline/meta"
)

func TestTrashAndUndeleteNameAPart(t *testing.T) {
	_, _, s := startWithSession(t)
	ctx := t.Context()
	must(s.Mkdir(ctx, "/vault", 0o755))
	must(s.MakeVault(ctx, "/vault", meta.Compliance, time.Hour, time.Minute))
	must(s.Do(ctx, &meta.Request{Op: meta.OpCreate, Flags: meta.Abandon, Path: "/vault/f", Mode: 0o644}))
	must(s.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/vault/f"}))
	for line, want := range map[string]string{"trash /vault": " file,part ", "trash /vault --json": `"part":true`} {
		var out strings.Builder
		if err := runLine(t, &out, line); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("%s printed %q, without %q (%v)", line, &out, want, err)
		}
	}
	if err := runLine(t, io.Discard, "undelete /vault"); !errors.Is(err, archive.ErrPart) {
		t.Errorf("undelete ended with %v", err)
	}
}
