package main

import (
	"io"
	"os"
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
