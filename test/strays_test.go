package test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

var twoSmallCells = []string{"--cells", "2", "--gateways", "1", "--standbys", "0"}

// spliceBackups writes what one export would have, had it copied each cell when that cell's file was made.
func (r *rig) spliceBackups(files ...string) (spliced string) {
	var out bytes.Buffer
	w := format.NewWriter(&out)
	for i, file := range files {
		data, err := os.ReadFile(file)
		r.must(err)
		var current *format.Cell
		index := -1
		_, err = format.Read(bytes.NewReader(data), func(c *format.Cell, records record.Batch) error {
			if c != current {
				current = c
				index++
				if index == i {
					w.Begin(*c)
				}
			}
			for change := range records.All() {
				if index == i {
					r.must(w.Put(change.Key, change.Value))
				}
			}
			return nil
		})
		r.must(err)
	}
	_, err := w.End()
	r.must(err)
	spliced = filepath.Join(r.TempDir(), "spliced")
	r.must(os.WriteFile(spliced, out.Bytes(), 0o600))
	return spliced
}

func TestEveryVolumeIsReachedWhateverHappensDuringAnExport(t *testing.T) {
	r := prepare(t)
	r.boot(cell.Options{Dir: t.TempDir(), Args: twoSmallCells})
	ctx := r.patiently()
	session, err := r.client.OpenSession(ctx, time.Hour)
	r.must(err)
	makeVolume := func(name, cell, file string) {
		_, err := session.MakeVolume(ctx, name, 0o755, cell)
		r.must(err)
		_, err = session.Create(ctx, name+"/"+file, 0o644, client.Content{})
		r.must(err)
	}
	makeVolume("/incoming", "cell-1", "deed")
	makeVolume("/twice", "cell-0", "first")
	before := filepath.Join(t.TempDir(), "before")
	r.mustCommand("export", before)
	r.must(session.Rename(ctx, "/incoming", "/deeds", 0))
	r.must(session.Rename(ctx, "/twice", "/once", 0))
	makeVolume("/twice", "cell-1", "second")
	makeVolume("/new", "cell-1", "file")
	after := filepath.Join(t.TempDir(), "after")
	r.mustCommand("export", after)
	file := r.spliceBackups(before, after)
	r.client.Close()
	err = r.Stop()
	r.Cell = nil
	r.must(err)

	printed := r.offline("fsck", file)
	if !strings.Contains(printed, "3 top-level entries cannot be reached") {
		t.Errorf("fsck noticed nothing:\n%s", printed)
	}
	dir := t.TempDir()
	r.offline("import", file, "--dir", filepath.Join(dir, "cell"), "--gateways", "1", "--standbys", "0")
	r.boot(cell.Options{Dir: dir})
	var files []string
	for volume, err := range r.client.List(r.patiently(), "/") {
		r.must(err)
		for entry, err := range r.client.List(r.patiently(), "/"+volume.Name) {
			r.must(err)
			files = append(files, entry.Name)
		}
	}
	if strings.Join(files, " ") != "deed file first second" {
		t.Errorf("the restored volumes hold %q", files)
	}
	r.do(meta.Request{Op: meta.OpRename, Path: "/deeds", ToPath: "/moved"})
	r.mustCommand("fsck")
}

// A client that knows only the second cell makes a name there, to which no forward leads.
func TestFsckFindsAVolumeThatNoClientCanReach(t *testing.T) {
	r := prepare(t)
	r.boot(cell.Options{Dir: t.TempDir(), Args: twoSmallCells})
	second := r.config.Cells[1]
	identity := r.credentials(r.config.Authority, r.config.Certificate, r.config.Key).ClientConfig(second.Name)
	conn, err := grpc.NewClient(second.Gateways[0], grpc.WithTransportCredentials(credentials.NewTLS(identity)))
	r.must(err)
	defer conn.Close()
	_, err = api.NewMetadataClient(conn).Mkdir(r.patiently(), &api.MkdirRequest{Path: "/stray"})
	r.must(err)
	printed, err := r.command("fsck")
	if err == nil || !strings.Contains(printed, `"stray", but clients are not led to it`) {
		t.Errorf("fsck gave %v", err)
	}
}

func TestAnAdministratorDecidesWhatARecoveryCannotTellFromAStray(t *testing.T) {
	dir := t.TempDir()
	r := prepare(t)
	r.boot(cell.Options{Dir: dir, Args: twoSmallCells})
	r.mustCommand("mkdir", "--cell", "cell-1", "/deeds")
	second, err := r.client.Admin("cell-1")
	r.must(err)
	for _, name := range []string{"adopted", "dropped"} {
		_, err = second.Do(r.patiently(), &meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755})
		r.must(err)
	}
	before := r.awaitWhole()
	r.client.Close()
	err = r.Stop()
	r.Cell = nil
	r.must(err)
	for _, n := range slices.Concat(before.With("leader"), before.With("follower")) {
		r.must(os.RemoveAll(n.Dir))
	}
	r.offline("recover", "--dir", filepath.Join(dir, "cell"), "--cell", "cell-0", "--accept-loss")
	r.boot(cell.Options{Dir: dir})

	r.awaitAlarm("undecided")
	_, err = r.client.Stat(r.patiently(), "/adopted")
	if !errors.Is(err, client.ErrUndecided) {
		t.Errorf("before the decision, stat gave %v", err)
	}
	r.mustCommand("volumes", "adopt", "/adopted")
	r.mustCommand("volumes", "drop", "/dropped")
	r.mustCommand("touch", "/deeds/f", "/adopted/f")
	_, err = r.client.Stat(r.patiently(), "/dropped")
	if !errors.Is(err, meta.NotFound) {
		t.Errorf("after the drop, stat gave %v", err)
	}
	r.await("the end of the alarm", func(s cell.Status) bool { return !strings.Contains(strings.Join(s.Alarms, ""), "undecided") })
}
