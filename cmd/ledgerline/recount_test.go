package main

import (
	"errors"
	"io"
	"math"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// quotaRig runs the commands' code as an operator, on the reference model.
type quotaRig struct {
	*invocation
	t *testing.T
}

func newQuotaRig(t *testing.T) *quotaRig {
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	return &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s, out: newPrinter(io.Discard, false)}, t}
}

func (r *quotaRig) write(request meta.Request) uint64 {
	request.Mode = 0o755
	return must(r.session.Do(r.ctx, &request)).Attr.Inode
}

func (r *quotaRig) limit(path string) {
	err := r.setQuota(path, func(limits *meta.Usage) { limits.ByteLimit = 1000 })
	if err != nil {
		r.t.Fatal(err)
	}
}

// expectRoom demands that so many bytes fit in a directory, and no more.
func (r *quotaRig) expectRoom(dir string, bytes uint64) {
	r.t.Helper()
	_, err := r.session.Do(r.ctx, &meta.Request{Op: meta.OpCreate, Path: dir + "/probe", Size: bytes + 1})
	if !errors.Is(err, meta.NoSpace) {
		r.t.Fatalf("a file of %d bytes: %v", bytes+1, err)
	}
	r.write(meta.Request{Op: meta.OpCreate, Path: dir + "/probe", Size: bytes})
	r.write(meta.Request{Op: meta.OpUnlink, Path: dir + "/probe"})
}

func (r *quotaRig) expectRecounted(path string, room uint64) {
	r.t.Helper()
	err := r.recount(path)
	if err != nil {
		r.t.Fatal(err)
	}
	r.expectRoom(path, room)
}

func TestAQuotaOnTheRootCountsItAfreshIfItLostCount(t *testing.T) {
	r := newQuotaRig(t)
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/f", Size: 500})
	r.write(meta.Request{Op: meta.OpCreate, Path: "small", Size: 10})
	r.write(meta.Request{Op: meta.OpCreate, Path: "huge", Size: math.MaxInt64})
	r.limit("/")
	r.write(meta.Request{Op: meta.OpUnlink, Path: "huge"})
	r.expectRoom("/", 0)
	r.limit("/")
	r.expectRoom("/", 990)
}

func TestAVolumeIsFullWhileAFileHasALinkOutsideIt(t *testing.T) {
	r := newQuotaRig(t)
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/inside", Size: 10})
	r.write(meta.Request{Op: meta.OpLink, Path: "v/inside", ToPath: "v/second"})
	r.write(meta.Request{Op: meta.OpLink, Path: "v/inside", ToPath: "outside"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpSetAttr, Path: "outside", Set: meta.SetSize, Size: 1 << 50})
	r.write(meta.Request{Op: meta.OpSetAttr, Path: "v/inside", Set: meta.SetSize, Size: 20})
	r.expectRoom("/v", 0)
	r.write(meta.Request{Op: meta.OpUnlink, Path: "outside"})
	r.expectRecounted("/v", 980)
}

func TestAVolumeIsFullWhileAPartOfItIsTooDeepToCount(t *testing.T) {
	r := newQuotaRig(t)
	volume := r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/sparse", Size: 1 << 50})
	chain := func(name string) (at uint64) {
		at = volume
		for range meta.MaxSteps * 2 / 3 {
			at = r.write(meta.Request{Op: meta.OpMkdir, At: at, Path: name})
		}
		return at
	}
	chain("a")
	bottom := chain("b")
	r.write(meta.Request{Op: meta.OpRename, Path: "v/a", ToAt: bottom, ToPath: "a"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpUnlink, Path: "v/sparse"})
	r.expectRoom("/v", 0)
	r.write(meta.Request{Op: meta.OpRename, At: bottom, Path: "a", ToPath: "v/a"})
	r.expectRecounted("/v", 1000)
}
