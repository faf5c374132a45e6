//go:build known

package blob_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARootThatAnOlderGatewayLetThroughIsNotBelieved(t *testing.T) {
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	file, claimed := a.write("f", largeText(1)), sha256.Sum256([]byte(largeText(2)))
	root := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint64(nil, file.Size), claimed[:], a.Stored(ctx, blobName(file)+".hashes")))
	must(a.session.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMode, Mode: 0o666}))
	a.cell.Plant(meta.Call{Caller: gatewaytest.User, Request: meta.Request{
		Op: meta.OpSetAttr, Path: "f", Set: meta.SetContent, Size: file.Size, Digest: claimed, Value: fmt.Sprintf("%s+%x", blobName(file), root),
	}})
	text, err := fs.ReadFile(a.client.FS(ctx, a.Store), "f")
	if err == nil && sha256.Sum256(text) != must(a.client.Stat(ctx, "f")).Digest {
		t.Error("it read bytes that the file's digest does not vouch for")
	}
}
