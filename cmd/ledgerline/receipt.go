package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"time"

	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/evidence"
	"ledgerline/meta"
)

// receiptPatience is the longest settling time that a receipt waits for, so as to show the files locked. It is a vault's default.
const receiptPatience = time.Minute

// errTakenAgain discards a receipt that will be taken again, so that a run which then fails has saved none.
var errTakenAgain = errors.New("some files have not settled")

// checkReceiptPossible comes before the deposit, so that a slip costs no time.
func checkReceiptPossible(in *invocation, file, remote string) error {
	info, err := os.Lstat(file)
	if err == nil && !info.Mode().IsRegular() {
		return about(file, errors.New("it is not a regular file; name one"))
	}
	_, err = os.Stat(filepath.Dir(file))
	if err != nil {
		return err
	}
	if path.Clean("/"+remote) == "/" && len(in.Cells()) > 1 {
		return advised{fmt.Errorf("%w: a receipt is one cell's, and the root is in several; deposit into a directory", meta.Invalid)}
	}
	return nil
}

// saveReceipt proves all that is at a path now. The file is replaced only by a whole receipt, which shows all that was sent.
func saveReceipt(in *invocation, r *report, file, remote string, sent *evidence.Sent) error {
	config, _, err := loadConfig()
	if err != nil {
		return err
	}
	trust, err := pki.ReadTrust(config.Authority)
	if err != nil {
		return err
	}
	top, whole, err := plainPath(in, remote)
	if err != nil {
		return err
	}
	var waiting unsettled
	take := func(awaitsLocks bool) error {
		waiting = unsettled{in: in, cell: meta.CellOf(top.Inode)}
		return writeWhole(file, func(to io.Writer) error {
			compare, unproven := sent.Compare(whole)
			err := evidence.TakeReceipt(in.ctx, in.Client, trust, top.Inode, whole, to, func(d *evidence.Deposited) {
				compare(d)
				waiting.add(d)
			})
			err = cmp.Or(err, unproven(), waiting.err)
			if err == nil && awaitsLocks && waiting.files > 0 && waiting.longest <= receiptPatience {
				return errTakenAgain
			}
			return err
		})
	}
	err = take(true)
	if errors.Is(err, errTakenAgain) {
		r.note(fmt.Sprintf("waiting %v, so that the receipt shows the files locked", waiting.longest))
		select {
		case <-time.After(waiting.longest + 2*meta.GraceMillis*time.Millisecond):
			err = take(false)
		case <-in.ctx.Done():
			err = in.ctx.Err()
		}
	}
	if err == nil && waiting.files > 0 {
		r.warn("files that had not settled, and have no retention in the receipt: %d; run the command again after %v", waiting.files, waiting.longest)
	}
	return err
}

// unsettled counts the files of a receipt that a vault has yet to lock, wherever that vault is.
type unsettled struct {
	in    *invocation
	cell  int
	files int
	// longest is the settling time of the slowest of their vaults.
	longest time.Duration
	err     error
	// vault is that of directory. A receipt has a directory's entries together.
	directory string
	vault     meta.Vault
}

func (u *unsettled) add(d *evidence.Deposited) {
	if d.Type == archive.TypeNames[meta.TypeDirectory] || d.RetainMode != "" || u.err != nil {
		return
	}
	if directory := path.Dir(d.Path); directory != u.directory && directory != "/" { // the root is no vault
		u.directory = directory
		request := &meta.Request{Op: meta.OpUsage, At: meta.InCell(u.cell, d.Directory)}
		if d.Directory == 0 {
			request.Path = directory
		}
		var reply *meta.Reply
		if reply, u.err = u.in.Do(u.in.ctx, request); u.err != nil {
			return
		}
		u.vault = reply.Vault
	}
	if u.vault.Mode != 0 {
		u.files++
		u.longest = max(u.longest, time.Duration(u.vault.SettleMillis)*time.Millisecond)
	}
}

// plainPath returns what is at a path, and the path that leads there through no symlink.
func plainPath(in *invocation, remote string) (*meta.Attr, string, error) {
	top, err := walk.Top(in.ctx, in.Client, remote)
	if err != nil {
		return nil, "", err
	}
	if top.IsDir() {
		whole, err := in.PathOf(in.ctx, top.Attr.Inode)
		return &top.Attr, whole, err
	}
	above, err := in.PathOf(in.ctx, top.Attr.Parent)
	return &top.Attr, path.Join(above, path.Base(remote)), err
}

func writeWhole(file string, write func(io.Writer) error) error {
	draft, err := os.CreateTemp(filepath.Dir(file), filepath.Base(file)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	buffered := bufio.NewWriter(draft)
	err = write(buffered)
	err = errors.Join(err, buffered.Flush(), draft.Sync(), draft.Close())
	if err == nil {
		err = os.Rename(draft.Name(), file)
	}
	if err != nil {
		return err
	}
	return syncFolder(filepath.Dir(file))
}

// openReceipt returns nil for any other file. It leaves a pipe unopened, for the reader of statuses.
func openReceipt(name string) *os.File {
	info, err := os.Stat(name)
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(name)
	if err != nil {
		return nil
	}
	prefix := make([]byte, len(evidence.ReceiptPrefix))
	_, _ = file.ReadAt(prefix, 0) // a short file differs
	if string(prefix) != evidence.ReceiptPrefix {
		file.Close()
		return nil
	}
	return file
}

// checkReceipt prints nothing of a receipt that is false, and so reads it twice.
func checkReceipt(out *printer, trust pki.Trust, file io.ReadSeeker) error {
	err := evidence.CheckReceipt(trust, file, func(*evidence.Deposited) {})
	if err != nil {
		return fmt.Errorf("the receipt is FALSE, or of another cluster: %w", err)
	}
	_, err = file.Seek(0, io.SeekStart)
	if err != nil {
		return err
	}
	return evidence.CheckReceipt(trust, file, func(d *evidence.Deposited) {
		text := "proven: " + printable(d.Path)
		if d.Digest != "" {
			text += fmt.Sprintf(", %s bytes, sha256 %s", commas(d.Size), d.Digest)
		}
		if d.RetainMode != "" {
			text += fmt.Sprintf(", %s until %s", d.RetainMode, d.RetainUntil.Format(time.RFC3339))
		}
		for _, hold := range d.Holds {
			text += ", hold " + printable(hold)
		}
		_ = out.record(d, text) // Flush reports a failure
	})
}
