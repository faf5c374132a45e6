package badger

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestWrittenLogsLeaveMemory(t *testing.T) {
	dir := t.TempDir()
	s := openIn(t, dir)
	check(t, errors.Join(s.Apply(1, xattrs(0, 5000, 1, strings.Repeat("v", 500))), s.Flush()))
	defer s.Close()
	mappings, err := os.ReadFile("/proc/self/smaps")
	check(t, err)
	resident := regexp.MustCompile(regexp.QuoteMeta(dir) + `/bases/000001\.vlog\n(?s:.*?)Rss: +(\d+) kB`).FindSubmatch(mappings)
	if resident == nil || string(resident[1]) != "0" {
		t.Fatalf("the log's mapping is %s", resident)
	}
}
