package blob_test

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestSaveRemovesABlobOnlyIfNoFileCanHaveIt(t *testing.T) {
	cases := []struct {
		name      string
		isPointed bool
		failure   error
		isKept    bool
	}{
		{"saved", true, nil, true},
		{"refused", false, meta.NoSpace, false},
		{"in doubt", false, meta.OutcomeUnknown, true},
		{"overtaken", false, meta.VersionMismatch, true},
		{"a later write is refused", true, meta.AccessDenied, true},
	}
	a := newArchive(t, t.TempDir())
	for _, c := range cases {
		file := must(a.session.Create(t.Context(), c.name, 0o644, client.Content{}))
		content := must(a.Put(t.Context(), file, strings.NewReader("text"), 4))
		saved, err := a.Save(t.Context(), content, func() (*meta.Attr, error) {
			if !c.isPointed {
				return nil, c.failure
			}
			return a.point(file.Inode, content), c.failure
		})
		if !errors.Is(err, c.failure) || (saved != nil) != c.isPointed {
			t.Errorf("%s: Save returned %v and %v", c.name, saved, err)
		}
		file.Size, file.Digest, file.Locator = content.Size, content.Digest, content.Locator
		err = a.CheckPresent(t.Context(), file)
		if c.isKept && err != nil || !c.isKept && !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: looking for the blob gave %v", c.name, err)
		}
	}
}

func TestSaveIsInDoubtIfTheStoreIsReplacedMeanwhile(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	file := must(a.session.Create(t.Context(), "file", 0o644, client.Content{}))
	copied := copyOfStore(t, where)
	content := must(a.Put(t.Context(), file, strings.NewReader("text"), 4))
	_, err := a.Save(t.Context(), content, func() (*meta.Attr, error) {
		takeAddress(t, copied, where)
		must(0, a.assign(where))
		return a.point(file.Inode, content), nil
	})
	if !errors.Is(err, meta.OutcomeUnknown) {
		t.Errorf("Save returned %v", err)
	}
}
