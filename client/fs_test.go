package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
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
