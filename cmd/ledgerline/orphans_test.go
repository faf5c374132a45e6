package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestAFileThatIsOpenAndUnlinkedDuringARecountGivesNoRoom(t *testing.T) {
	recountWithAnOrphan(t, func(*quotaRig) {})
}

func TestARecountMendsOneThatEndedBeforeItsSurvey(t *testing.T) {
	recountWithAnOrphan(t, func(r *quotaRig) { must(0, r.recount("/v")) })
}

func recountWithAnOrphan(t *testing.T, before func(*quotaRig)) {
	startArchive(t, "--gateways", "1")
	c := must(client.Dial(t.Context(), must(client.LoadConfig(os.Getenv(configVariable))), client.Options{Patience: time.Minute}))
	defer c.Close()
	r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: must(c.OpenSession(t.Context(), time.Hour))}, t}
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/kept", Size: 600})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/unlinked", Size: 400})
	opened := must(r.session.Do(r.ctx, &meta.Request{Op: meta.OpOpen, Path: "v/unlinked", Access: meta.Read}))
	r.write(meta.Request{Op: meta.OpUnlink, Path: "v/unlinked"})
	before(r)
	err := runLine(t, io.Discard, "quota recount /v")
	if err != nil {
		t.Fatal(err)
	}
	r.write(meta.Request{Op: meta.OpClose, Handle: opened.Handle})
	usage := must(r.Do(r.ctx, &meta.Request{Op: meta.OpUsage, Path: "v"})).Usage
	if usage.Bytes != 600 {
		t.Errorf("the volume holds 600 bytes, and is charged for %d", usage.Bytes)
	}
}

// The transcript of the quotas cannot have this, since its model cell cannot be copied.
func TestARecountConfirmsFiguresThatAreRight(t *testing.T) {
	startArchive(t, "--gateways", "1")
	for _, line := range []string{
		"mkdir -p /d/sub /e", "touch /d/sub/f /d/g", "point /d/sub/f --external --size 1000 --locator here --digest " + strings.Repeat("ab", 32),
		"ln /d/sub/f /d/link", "ln -s elsewhere /d/s", "xattr set /d/g large " + strings.Repeat("x", 295),
		"quota set /d --files 6", "touch /d/sixth", "rm /d/g", "quota set /e --files 3",
	} {
		must(0, runLine(t, io.Discard, line))
	}
	c := must(client.Dial(t.Context(), must(client.LoadConfig(os.Getenv(configVariable))), client.Options{Patience: time.Minute}))
	defer c.Close()
	record := must(c.Do(t.Context(), &meta.Request{Op: meta.OpGetXattr, At: meta.Root, Name: meta.StoreXattr})).Value // the root's only charge
	ofRoot := fmt.Sprintf("/: 2 files, %d bytes (all that is in no volume)\n", len(meta.StoreXattr)+len(record))
	for volume, want := range map[string]string{"/d": "/d: 5 of 6 files, 1000 bytes\n", "/": ofRoot} {
		var printed strings.Builder
		err := runLine(t, &printed, "quota recount "+volume)
		if err != nil || printed.String() != want {
			t.Errorf("the recount of %s printed %q: %v", volume, &printed, err)
		}
	}
}

func TestARecountTakesAnUncountedVolumesBytesFromTheRoot(t *testing.T) {
	startArchive(t, "--gateways", "1")
	rootsBytes := func() int64 {
		var printed bytes.Buffer
		var root usageRecord
		must(0, runLine(t, &printed, "quota --json /"))
		must(0, json.Unmarshal(printed.Bytes(), &root))
		return root.Bytes
	}
	before := rootsBytes()
	for _, line := range []string{
		"mkdir /v", "touch /v/f", "point /v/f --external --size 1000 --locator here --digest " + strings.Repeat("ab", 32),
		"ln /v/f /outside", "quota set /v --bytes 1M", "rm /outside", "quota recount /v",
	} {
		must(0, runLine(t, io.Discard, line))
	}
	if after := rootsBytes(); after != before {
		t.Errorf("the root is charged for %d of the volume's bytes", after-before)
	}
}

// A correction undoes the writes between its two requests, and those may have changed only the count of files.
func TestARecountsSurveyCorrectsTheFilesToo(t *testing.T) {
	startArchive(t, "--gateways", "1")
	c := must(client.Dial(t.Context(), must(client.LoadConfig(os.Getenv(configVariable))), client.Options{Patience: time.Minute}))
	defer c.Close()
	r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: must(c.OpenSession(t.Context(), time.Hour))}, t}
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/f"})
	r.write(meta.Request{Op: meta.OpSetUsage, Path: "v"})
	volume := must(c.Stat(t.Context(), "/v")).Inode
	must(0, r.addOrphans(recountCommand(), volume))
	if files := must(r.usageOf(volume)).Files; files != 1 {
		t.Errorf("the volume holds one file, and is charged for %d", files)
	}
}

func TestACorrectedFigureKeepsTheWritesSinceItsCount(t *testing.T) {
	for _, c := range []struct {
		now, then     int64
		counted, want uint64
	}{
		{now: 15, then: 10, counted: 100, want: 105},
		{now: 5, then: 10, counted: 100, want: 95},
		{now: 5, then: 1000, counted: 100, want: 0},
		{now: -7, then: -7, counted: 100, want: 100},
		{now: 5, then: 10, counted: meta.Uncounted, want: meta.Uncounted},
		{now: 15, then: 10, counted: meta.Uncounted - 1, want: meta.Uncounted},
	} {
		if got := corrected(c.now, c.then, c.counted); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
