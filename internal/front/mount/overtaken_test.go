package mount

import (
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAWriteDoesNotOvertakeAPageThatIsBeingWrittenBack(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "........"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	h := here.fs.handles.get(here.lastHandle())
	readAt(file, 0, 8)
	h.view.writingBack.RLock() // the test plays a page that has come, and is slow to get the work lock
	written := make(chan error, 1)
	go func() { written <- writingAt("call", 0)(file) }()
	gatewaytest.Eventually(t, "the write has come", func() bool { return h.view.latestPart().handle == h })
	time.Sleep(100 * time.Millisecond)
	here.fs.writePages(h, []byte("....maps"), 0)
	h.view.writingBack.RUnlock()
	r.ok(<-written)
	r.ok(file.Sync())
	r.holds(there.path("f"), "callmaps")
}

func TestAPageThatIsMappedAgainDuringAWriteDoesNotUndoThatWrite(t *testing.T) {
	r := newRig(t)
	m, interlope := r.mountWithInterloper()
	r.ok(r.mount().write("f", strings.Repeat(".", page+8)))
	file := r.openWith(m.path("f"), os.O_RDWR)
	v := m.fs.handles.get(m.lastHandle()).view
	mapping := r.mapper(file)
	r.ok(mapping.mmap(2 * page))
	r.ok(writingAt("....", page)(file))
	r.ok(mapping.order("expect", page, "."))
	wait := interlope(func() {
		m.fs.dropPages(v)
		must(0, mapping.write(page+4, "maps"))
	})
	r.ok(writingAt("call", page)(file))
	wait()
	r.ok(mapping.sync())
	if got := readAt(r.openWith(r.mount().path("f"), os.O_RDONLY), page, 8); got != "callmaps" {
		t.Errorf("the page has %q", got)
	}
}
