package blob_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// putPart makes the symlinks "anchor" and "note", and returns the latter.
func (a *archive) putPart(text string) (part blob.Part, note *meta.Attr) {
	symlink := func(path, target string) *meta.Attr {
		return &must(a.session.Do(a.Context(), &meta.Request{Op: meta.OpSymlink, Path: path, Value: target})).Attr
	}
	part.Anchor = symlink("anchor", blob.AnchorText).Inode
	part.Content = must(a.Put(a.Context(), blob.ForPart(part.Anchor), strings.NewReader(text), int64(len(text))))
	return part, symlink("note", string(must(json.Marshal(part))))
}

func TestAnEndedPartNeedsNoSweep(t *testing.T) {
	a := newLargeArchive(t, t.TempDir())
	a.putPart("expires")
	a.unlink("anchor")
	a.unlink("note")
	a.expire()
	a.gives(blob.Collection{FromTrash: true, Examined: 1, Unreferenced: 1}, "after the period")

	_, note := a.putPart("is dropped")
	a.unlink("anchor")
	a.unlink("note")
	must(0, a.client.EmptyTrash(t.Context()))
	must(0, a.NoteDropped(t.Context(), []string{blob.LocatorOf(note)}))
	a.gives(blob.Collection{FromTrash: true, Examined: 1, Unreferenced: 1}, "after a drop")
}

// Anybody who can make symlinks can make one up.
func TestANewStoreMayLackOnlyAPartThatTheFormerLacksToo(t *testing.T) {
	where, next := t.TempDir(), t.TempDir()
	a := newArchive(t, where)
	part, _ := a.putPart("text")
	must(0, exec.Command("cp", "-a", where+"/.", next).Run())
	must(0, os.Remove(filepath.Join(next, part.Content.Locator)))
	a.fails(a.assign(next), blob.ErrIncomplete, "moving to a copy without the part")
	must(0, os.Remove(filepath.Join(where, part.Content.Locator)))
	a.fails(a.assign(where), blob.ErrIncomplete, "setting the store again, with no other to compare")
	a.fails(a.assign(next), nil, "moving from a store without the part")
}

// The census is older than the collection, as that of a large store is.
func TestAStoreNeedNotHaveWhatWasCollectedDuringItsCheck(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	census := func(ctx context.Context, visit func(*meta.Attr)) error {
		a.putPart("part")
		a.write("file", "text")
		for _, name := range []string{"anchor", "note", "file"} {
			defer visit(must(a.client.Lstat(ctx, name)))
			a.unlink(name)
		}
		a.collects(2, "during the check")
		return nil
	}
	a.fails(blob.AssignWith(t.Context(), a.client, where, blob.AssignOptions{Requirement: blob.RequireContents, Census: census}), nil, "setting the store again")
}

func TestAStoreNeedNotHaveWhatLeftTheTrashDuringItsCheck(t *testing.T) {
	where := t.TempDir()
	a := newLargeArchive(t, where)
	file := a.write("file", "text")
	a.unlink("file")
	a.Overwrite(t.Context(), blobName(file), nil)
	a.fails(a.assign(where), blob.ErrIncomplete, "while the trash has it")
	records, _, err := a.client.Bulk().TrashPage(t.Context(), client.TrashQuery{Name: "file", Directory: meta.Root}, meta.TrashKey{})
	must(0, err)
	drop, readings := records[len(records)-1].Request(meta.OpDropTrash), 0
	a.cell.BeforeEach(func(call *meta.Call) {
		if call.Op != meta.OpTrash {
			return
		}
		readings++
		if readings == 2 {
			a.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: *drop})
		}
	})
	a.fails(a.assign(where), nil, "when it was dropped after the first reading")
}
