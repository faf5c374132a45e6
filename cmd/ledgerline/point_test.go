package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestPointMakesAFileThatCanBeReadOrRefuses(t *testing.T) {
	t.Setenv(configVariable, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	where := t.TempDir()
	gatewaytest.Must(0, errors.Join(
		os.WriteFile(filepath.Join(where, "scan"), []byte("text"), 0o600),
		runLine(t, io.Discard, "store set "+where), runLine(t, io.Discard, "touch /f /g"),
	))
	c := gatewaytest.Must(connect(t.Context()))
	defer c.Close()
	view := c.FS(t.Context(), gatewaytest.Must(blob.Open(t.Context(), c, "")))
	point := func(name, locator, claimed string, want error) {
		t.Helper()
		err := runLine(t, io.Discard, fmt.Sprintf("point /%s --size %d --digest %x --locator %s", name, len(claimed), sha256.Sum256([]byte(claimed)), locator))
		if !errors.Is(err, want) {
			t.Errorf("pointing at %s: got %v, want %v", locator, err, want)
		}
		if text, err := fs.ReadFile(view, name); string(text) != "text" {
			t.Errorf("after pointing at %s, the file holds %q (%v)", locator, text, err)
		}
	}
	point("f", "scan", "text", nil)
	point("g", gatewaytest.Must(c.Stat(t.Context(), "f")).Locator, "text", nil)
	gatewaytest.Must(0, errors.Join(runLine(t, io.Discard, "rm /f"), runLine(t, io.Discard, "trash drop /"), runLine(t, io.Discard, "collect")))
	point("g", "scan", "fake", blob.ErrCorrupt)
	point("g", "missing", "text", fs.ErrNotExist)
	point("g", "../scan", "text", meta.Invalid)

	gatewaytest.Must(0, runLine(t, io.Discard, fmt.Sprintf("point /g --external --size 1 --digest %x --locator tape:7", sha256.Sum256(nil))))
	if got := gatewaytest.Must(c.Stat(t.Context(), "g")).Locator; got != "tape:7" {
		t.Errorf("an external locator became %q", got)
	}
}

func TestAnExternalLocatorCannotPassForALostBlob(t *testing.T) {
	t.Setenv(configVariable, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	gatewaytest.Must(0, runLine(t, io.Discard, "touch /f"))
	c := gatewaytest.Must(connect(t.Context()))
	defer c.Close()
	file := gatewaytest.Must(c.Stat(t.Context(), "f"))
	forged := fmt.Sprintf("0123456789abcdef/00/%d-%d-AAAAAAAAAAAAAAAA", file.Inode, file.Version)
	err := runLine(t, io.Discard, fmt.Sprintf("point /f --external --size 1 --digest %x --locator %s", sha256.Sum256(nil), forged))
	if !errors.Is(err, meta.Invalid) {
		t.Errorf("got %v", err)
	}
}
