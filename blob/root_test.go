package blob_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// plantRoot gives a file a digest and a root as a gateway of release 0.4.0 let a user.
func (a *archive) plantRoot(path, text, salt string, claimed meta.Digest) *meta.Attr {
	ctx, file := a.Context(), a.write(path, text)
	var hashes []byte
	for piece := range slices.Chunk([]byte(text), mebibyte) {
		sum := sha256.Sum256(piece)
		hashes = append(hashes, sum[:]...)
	}
	a.Overwrite(ctx, blobName(file)+".hashes", hashes)
	root := sha256.Sum256(slices.Concat([]byte(salt), binary.BigEndian.AppendUint64(nil, file.Size), claimed[:], hashes))
	must(a.session.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetMode, Mode: 0o666}))
	a.cell.Plant(meta.Call{Caller: gatewaytest.User, Request: meta.Request{
		Op: meta.OpSetAttr, Path: path, Set: meta.SetContent, Size: file.Size, Digest: claimed, Value: fmt.Sprintf("%s+%x", blobName(file), root),
	}})
	return must(a.client.Stat(ctx, path))
}

func TestARootThatAnOlderGatewayLetThroughIsNotBelieved(t *testing.T) {
	a, ctx, text := newArchive(t, t.TempDir()), t.Context(), largeText(1)
	planted := a.plantRoot("f", text, "", sha256.Sum256([]byte(largeText(2))))
	isRefused := func(path, when string) {
		_, err := fs.ReadFile(a.client.FS(ctx, a.Store), path)
		a.fails(err, blob.ErrCorrupt, when)
	}
	isRefused("f", "a root without the salt")

	restored := must(a.session.Create(ctx, "restored", 0o644, client.Content{}))
	_, err := a.Duplicate(ctx, restored, planted)
	a.fails(err, blob.ErrCorrupt, "an administrator's copy")

	// It is only the salt that she lacked.
	var known struct{ Salt string }
	must(0, json.Unmarshal([]byte(must(a.client.GetXattr(ctx, "/", meta.StoreXattr))), &known))
	later := a.plantRoot("later", text, known.Salt, sha256.Sum256([]byte(text)))
	a.readsByRanges(later, text)
}

func TestARootOutlastsARestoreIntoAnotherCluster(t *testing.T) {
	where, ctx, text := t.TempDir(), t.Context(), largeText(1)
	original := newArchive(t, where)
	file := original.write("f", text)
	restored := &archive{T: t, cell: gatewaytest.Start(t, 1)}
	restored.cell.Recover(original.cell.Copy())
	must(0, blob.Assign(ctx, restored.dial(gatewaytest.Admin), where, blob.RequireContents))
	restored.as(gatewaytest.User).readsByRanges(file, text)
}
