package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var errNoContents = errors.New("the contents cannot be fetched")

type noContents struct{}

func (noContents) Fetch(context.Context, *meta.Attr) (*os.File, error) { return nil, errNoContents }

func TestOpeningWhatKeepsChangingEndsWithItsError(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), ample)
	defer cancel()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Mkdir(ctx, "/private", 0o700))
	must(admin.Create(ctx, "/file", 0o644, client.Content{}))
	view := join(t, cell, gatewaytest.User, 4*time.Second).client.FS(ctx, noContents{})
	changes := 0
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		changes++
		for _, path := range []string{"/private", "/file"} {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetXattr, Path: path, Name: "n", Value: fmt.Sprint(changes)}})
		}
		return gatewaytest.Answered
	})
	for name, want := range map[string]error{"private": fs.ErrPermission, "file": errNoContents} {
		if _, err := view.Open(name); !errors.Is(err, want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWalkOpensANameThatIsNotUTF8(t *testing.T) {
	u := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample)
	must(u.MkdirAll(t.Context(), "/caf\xe9/menus", 0o755))
	var paths []string
	err := fs.WalkDir(u.client.FS(t.Context(), nil), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	if err != nil || !slices.Equal(paths, []string{".", "caf\xe9", "caf\xe9/menus"}) {
		t.Errorf("the walk gave %q, %v", paths, err)
	}
}

func TestAReadableFileThatIsReplacedAsItIsOpenedIsNotDenied(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.CreateOpen(ctx, "/file", 0o644, meta.Write))
	must(admin.Create(ctx, "/next", 0o644, client.Content{}))
	view := join(t, cell, gatewaytest.User, ample).client.FS(ctx, noContents{})
	renameBefore(cell, meta.OpGetXattr, "/next", "/file")
	_, err := view.Open("file")
	if !errors.Is(err, errNoContents) {
		t.Errorf("it did not get as far as the contents: %v", err)
	}
}

func renameBefore(cell *gatewaytest.Cell, op meta.Op, from, to string) {
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == op }) {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: from, ToPath: to}})
		}
		return gatewaytest.Answered
	})
}

func TestADirectoryThatIsReplacedAsItIsListedIsFound(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Mkdir(ctx, "/d", 0o755))
	must(admin.MkdirAll(ctx, "/next/entry", 0o755))
	renameBefore(cell, meta.OpList, "/next", "/d")
	var names []string
	for entry, err := range admin.client.List(ctx, "/d") {
		names = append(names, fmt.Sprint(entry.Name, " ", err))
	}
	if !slices.Equal(names, []string{"entry <nil>"}) {
		t.Errorf("the listing gave %q", names)
	}
}
