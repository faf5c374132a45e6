package badger

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPagesAreReadDirectly(t *testing.T) {
	dir := t.TempDir()
	s := openIn(t, dir).(*store)
	check(t, errors.Join(s.Apply(1, xattrs(0, 5000, 1, "v")), s.Flush()))
	var p page
	key := encoder{xattrTable}.be64(2500).byte('a')
	expectDirect := func(when string) {
		t.Helper()
		if s.index.find(&p, key); !s.engine.log.read(&p) {
			t.Fatalf("%s, the page is not at address %x", when, p.address)
		}
	}
	expectDirect("after a commit")
	check(t, s.Close())
	s = openIn(t, dir).(*store)
	defer s.Close()
	expectDirect("after Open")

	s.index.correct(p.fence, p.address+1<<lengthBits, s.index.find(&p, key))
	check(t, s.read(&p, key))
	if value, _ := p.get(key); string(value) != "v" {
		t.Fatalf("a wrong address gave %q", value)
	}
	expectDirect("after a read at a wrong address")
}

func TestWrittenLogsLeaveMemory(t *testing.T) {
	dir := t.TempDir()
	s := openIn(t, dir).(*store)
	check(t, errors.Join(s.Apply(1, xattrs(0, 5000, 1, strings.Repeat("v", 500))), s.Flush()))
	close(s.closing)
	s.workers.Wait()
	defer s.engine.close()
	s.engine.releaseMappings()
	mappings, err := os.ReadFile("/proc/self/smaps")
	check(t, err)
	resident := regexp.MustCompile(regexp.QuoteMeta(dir) + `/000001\.vlog\n(?s:.*?)Rss: +(\d+) kB`).FindSubmatch(mappings)
	if resident == nil || string(resident[1]) != "0" {
		t.Fatalf("the log's mapping is %s", resident)
	}
}
