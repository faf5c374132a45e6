package mount

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/blob"
	"ledgerline/meta"
)

const mebibyte = 1 << 20

// largeText ends within a piece, and no two of its pieces are alike.
func largeText(seed byte) []byte {
	text := make([]byte, blob.LargeBytes+3*mebibyte+mebibyte/3)
	must(rand.NewChaCha8([32]byte{seed}).Read(text))
	return text
}

func (r *rig) holdsLarge(path string, want []byte) {
	r.Helper()
	got, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(got, want) {
		r.Fatalf("%s gave %d bytes and %v, and not the %d that it should hold", path, len(got), err, len(want))
	}
}

func (r *rig) readsAt(file *os.File, offset int, whole []byte) {
	r.Helper()
	got := make([]byte, 100)
	_, err := file.ReadAt(got, int64(offset))
	if err != nil || !bytes.HasPrefix(whole[offset:], got) {
		r.Fatalf("at %d it read %q, %v", offset, got, err)
	}
}

func failureOfReadAt(file *os.File, offset int64) error {
	_, err := file.ReadAt(make([]byte, 100), offset)
	return err
}

func TestALargeFileIsReadByRangesAndNeedsNoScratchCopy(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there := r.mount(), r.mount()
	r.ok(os.WriteFile(there.path("f"), text, 0o644))
	r.smallScratch()
	r.holdsLarge(here.path("f"), text)
}

func TestADamagedPieceIsNeverRead(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there := r.mount(), r.mount()
	r.ok(os.WriteFile(there.path("f"), text, 0o644))
	name, _, _ := strings.Cut(must(r.client.Stat(t.Context(), "f")).Locator, "+")
	path, damaged := filepath.Join(r.storeDir, name), bytes.Clone(text)
	damaged[6*mebibyte-1]++
	r.ok(errors.Join(os.Remove(path), os.WriteFile(path, damaged, 0o600)))

	file := r.openWith(here.path("f"), os.O_RDWR)
	r.readsAt(file, 0, text)
	r.want(failureOfReadAt(file, 5*mebibyte), syscall.EIO)
	r.want(writingAt("new", 0)(file), syscall.EIO)
	r.ok(os.WriteFile(path, text, 0o600))
	r.readsAt(file, 5*mebibyte, text)
}

func TestAReaderByRangesGetsNoPieceOfANewerVersion(t *testing.T) {
	r, first, second := newRig(t), largeText(1), largeText(2)
	here, there, third := r.mount(), r.mount(), r.mount()
	r.ok(os.WriteFile(there.path("f"), first, 0o644))
	reader, appender := r.openWith(here.path("f"), os.O_RDONLY), r.openWith(third.path("f"), os.O_WRONLY|os.O_APPEND)
	r.readsAt(reader, 0, first)
	r.ok(os.WriteFile(there.path("f"), second, 0o644))
	r.readsAt(reader, 3*mebibyte, first)
	r.collect()
	r.want(failureOfReadAt(reader, 6*mebibyte), syscall.ESTALE)
	r.holdsLarge(here.path("f"), second)
	r.want(failureOfReadAt(reader, 9*mebibyte), syscall.ESTALE)

	// A writer that has read nothing needs nothing of the version that it opened.
	r.ok(errors.Join(writing("more")(appender), appender.Close()))
	r.holdsLarge(there.path("f"), append(second, "more"...))
}

func TestTwoMountsChangeALargeFileWhileAThirdFollowsIt(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there, third := r.mount(), r.mount(), r.mount()
	r.ok(os.WriteFile(there.path("f"), text, 0o644))
	follower := r.openWith(third.path("f"), os.O_RDONLY)
	must(io.Copy(io.Discard, follower))
	r.appendTo(here.path("f"), "more")
	if got := must(io.ReadAll(follower)); string(got) != "more" {
		t.Errorf("the follower read %.20q", got)
	}
	text = append(text, "more"...)

	mine, theirs := r.open(here.path("f")), r.open(there.path("f"))
	r.ok(errors.Join(writingAt("mine", mebibyte-2)(mine), writingAt("theirs", 5*mebibyte)(theirs), theirs.Close(), mine.Close()))
	copy(text[mebibyte-2:], "mine")
	copy(text[5*mebibyte:], "theirs")
	r.holdsLarge(third.path("f"), text)
	r.ok(os.Truncate(there.path("f"), 9*mebibyte+1))
	r.holdsLarge(here.path("f"), text[:9*mebibyte+1])
}

func (r *rig) staged() []string { return must(filepath.Glob(r.storeDir + "/*/*/*.staged-*")) }

func TestAFileThatIsWrittenInOrderNeedNotFitTheTemporaryFolder(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there := r.mount(), r.mount()
	r.scratchOf("9m")
	file := r.open(here.path("f"))
	must(file.Write(text))
	r.readsAt(r.openWith(here.path("f"), os.O_RDONLY), len(text)-100, text)
	r.ok(errors.Join(file.Chmod(0o600), os.Rename(here.path("f"), here.path("g"))))
	r.collect()
	must(file.Write(text))
	r.holdsLarge(there.path("g"), nil)
	r.ok(file.Sync())
	r.holdsLarge(there.path("g"), bytes.Repeat(text, 2))
	r.ok(errors.Join(writing("after a sync")(file), file.Close()))
	r.appendTo(there.path("g"), ", and an append")
	r.holdsLarge(here.path("g"), append(bytes.Repeat(text, 2), "after a sync, and an append"...))
	if left := r.staged(); len(left) > 0 {
		t.Errorf("the store still has %q", left)
	}
}

func TestAStreamedFileTakesAnyOtherChange(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there, disk := r.mount(), r.mount(), t.TempDir()
	for name, change := range map[string]func(*os.File) error{
		"a header":     writingAt("header", 3),
		"a gap":        writingAt("beyond", len(text)+10),
		"a shortening": func(f *os.File) error { return f.Truncate(mebibyte + 1) },
		"an emptying":  func(f *os.File) error { return f.Truncate(0) },
		"a growth":     func(f *os.File) error { return f.Truncate(int64(len(text) + 100)) },
		"no growth":    func(f *os.File) error { return f.Truncate(int64(len(text))) },
		"a hole":       func(f *os.File) error { punch(f, mebibyte); return nil },
		"a sync":       (*os.File).Sync,
	} {
		for _, path := range []string{here.path(name), filepath.Join(disk, name)} {
			file := r.open(path)
			must(file.Write(text))
			if path == here.path(name) && len(r.staged()) != 1 {
				t.Fatalf("before %s, the store has the streams %q", name, r.staged())
			}
			r.ok(errors.Join(change(file), writing("end")(file), file.Close()))
		}
		r.holdsLarge(there.path(name), must(os.ReadFile(filepath.Join(disk, name))))
	}
}

func TestAStreamedFileMeetsAnotherMountsSave(t *testing.T) {
	r, text := newRig(t), largeText(1)
	here, there := r.mount(), r.mount()
	for flags, want := range map[int]error{os.O_APPEND: nil, 0: syscall.ESTALE} {
		r.ok(there.write("f", ""))
		file := r.openWith(here.path("f"), os.O_WRONLY|flags)
		must(file.Write(text))
		r.ok(there.write("f", "theirs"))
		r.collect()
		r.want(file.Close(), want)
		if want == nil {
			r.holdsLarge(there.path("f"), append([]byte("theirs"), text...))
		} else {
			r.holds(here.path("f"), "theirs")
		}
	}
}

func TestAStreamOutlastsARefusedSaveAndALostSession(t *testing.T) {
	r, text := newRig(t), largeText(1)
	must(r.session.Mkdir(t.Context(), "volume", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "volume", 10, 100))
	here, there := r.mount(), r.mount()
	file := r.open(here.path("volume/f"))
	must(file.Write(text))
	r.want(file.Sync(), syscall.ENOSPC)
	must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: here.fs.cell.adopt(nil).ID()}))
	r.collect()
	r.ok(r.session.SetQuota(t.Context(), "volume", 10, 1<<30))
	r.ok(file.Close())
	r.holdsLarge(there.path("volume/f"), text)
}

func TestAStreamOutlastsAFullStore(t *testing.T) {
	r, text := newRig(t), bytes.Repeat(largeText(1), 5) // more than a stream keeps in memory
	store := r.tmpfs("128m")
	r.ok(errors.Join(os.Chmod(store, 0o700), blob.Assign(t.Context(), r.client, store, blob.RequireContents)))
	r.store = must(blob.Open(t.Context(), r.client, ""))
	here, there := r.mount(), r.mount()
	r.ok(os.WriteFile(store+"/filler", make([]byte, 118*mebibyte), 0o600))
	file := r.open(here.path("f"))
	count, err := file.Write(text)
	r.want(err, syscall.ENOSPC)
	r.ok(os.Remove(store + "/filler"))
	must(file.Write(text[count:]))
	r.ok(file.Close())
	r.holdsLarge(there.path("f"), text)
}

func TestAnAppendBesideAnotherMountsNeedsNoRoomForTheFile(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	text := largeText(1)
	r.ok(here.write("log", string(text)))
	r.awaitReleases(here)
	r.smallScratch()
	log := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
	must(log.WriteString("mine "))
	r.appendTo(there.path("log"), "one ")
	r.holdsLarge(here.path("log"), append(text, "one mine "...))
	r.appendTo(there.path("log"), "two ")
	r.ok(log.Close())
	r.holdsLarge(there.path("log"), append(text, "one two mine "...))
}
