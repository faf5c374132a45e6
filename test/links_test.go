package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/meta"
)

// linkedFile is a file with a link in each of several watched directories. It is changed through the first.
type linkedFile struct {
	*cellUser
	cursors []uint64
}

func newLinkedFile(t *testing.T, links int) *linkedFile {
	f := &linkedFile{cellUser: startCellOfUsers(t, smallCell...).admin}
	for i := range links {
		dir := fmt.Sprint("d", i)
		f.mkdir(dir, 0o755)
		request := meta.Request{Op: meta.OpLink, Path: "d0/f", ToPath: dir + "/f"}
		if i == 0 {
			request = fileRequest("d0/f", 1)
		}
		f.do(request)
		f.cursors = append(f.cursors, f.do(meta.Request{Op: meta.OpWatch, Path: dir}).Cursor)
	}
	return f
}

func xattrChange(name string) meta.Request {
	return meta.Request{Op: meta.OpSetXattr, Path: "d0/f", Name: name, Value: "v"}
}

// shown returns the names of the xattrs whose changes the feed above a link has.
func (f *linkedFile) shown(link int) (names []string) {
	request := meta.Request{Op: meta.OpChanges, Path: fmt.Sprint("d", link), Cursor: f.cursors[link], Flags: meta.WithDetails}
	for _, event := range f.do(request).Events {
		if event.Detail.Op == meta.OpSetXattr {
			names = append(names, event.Detail.Text)
		}
	}
	return names
}

func (f *linkedFile) awaitShown(link int, name string) {
	if !holdsWithin(time.Minute, func() bool { return slices.Contains(f.shown(link), name) }) {
		f.t.Fatalf("the feed of d%d lacks even the last change", link)
	}
}

func TestAFeedAboveAnotherLinkMissesNoChange(t *testing.T) {
	t.Parallel()
	const changes = 50
	f := newLinkedFile(t, 2)
	setUp(t, sendPipelined(patientContext(t), f.Go, changes, changes, func(i int) meta.Request { return xattrChange(fmt.Sprint("user.", i)) }))
	f.do(xattrChange("user.last"))
	f.awaitShown(1, "user.last")
	shown := slices.Compact(f.shown(1))
	if len(shown) <= changes {
		t.Errorf("the feed above the other link shows %d changes of %d, and no error", len(shown), changes+1)
	}
}

// So many links take several purges, which leaves time for a read or a write between two of them.
const manyLinks = 200

func TestAFeedAboveAnotherLinkHasAChangeOnceThatIsConfirmed(t *testing.T) {
	t.Parallel()
	f := newLinkedFile(t, manyLinks)
	for i := range 20 {
		name := fmt.Sprint("user.", i)
		f.do(xattrChange(name))
		if !slices.Contains(f.shown(manyLinks-1), name) {
			t.Fatalf("the change of %s was confirmed, and is not yet in the feed above another link", name)
		}
	}
}

func TestAFeedAboveAnotherLinkRepeatsNoChange(t *testing.T) {
	t.Parallel()
	f := newLinkedFile(t, manyLinks)
	for i := range 20 {
		first := fmt.Sprint("user.a", i)
		second := fmt.Sprint("user.b", i)
		f.do(xattrChange(first))
		// A pause between two reads would let the pass over the links end.
		ctx := patientContext(t)
		for !slices.Contains(f.shown(1), first) {
			setUp(t, ctx.Err())
		}
		f.do(xattrChange(second))
		f.awaitShown(1, second)
		time.Sleep(500 * time.Millisecond)
		shown := f.shown(manyLinks - 1)
		if len(slices.Compact(slices.Clone(shown))) < len(shown) {
			t.Fatalf("the feed above another link shows a change twice: %q", shown)
		}
	}
}

func TestAnEndedSessionKeepsNoNamelessFile(t *testing.T) {
	t.Parallel()
	u := startCellOfUsers(t, smallCell...).admin
	ctx := patientContext(t)
	for range 20 {
		session := u.session(time.Minute)
		inode := u.do(fileRequest("f", 1)).Attr.Inode
		// The purge closes only so many handles at a time.
		setUp(t, sendPipelined(ctx, session.Go, 900, 100, func(int) meta.Request {
			return meta.Request{Op: meta.OpOpen, Path: "f", Access: meta.Read}
		}))
		u.do(meta.Request{Op: meta.OpUnlink, Path: "f"})
		setUp(t, session.Close(ctx))
		_, err := u.try(meta.Request{Op: meta.OpStat, At: inode})
		if err == nil {
			t.Fatal("a file with no name outlives the session that had it open")
		}
	}
}
