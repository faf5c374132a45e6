package walk

import (
	"fmt"
	"path/filepath"
	"testing"

	"ledgerline/meta"
)

func TestALongTrailIsKeptWithOrWithoutAFile(t *testing.T) {
	for folder, hasFile := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "missing"): false} {
		t.Setenv("TMPDIR", folder)
		var long trail
		top := &Entry{Name: "/top", Attr: meta.Attr{Type: meta.TypeDirectory}}
		long.add(top, 0, false)
		const count = 3 * spoolBytes / (2*markBytes + listedBytes)
		for i := range uint64(count) {
			long.add(top.Child(fmt.Sprint(i), &top.Attr), 1, false)
			long.add(&Entry{Attr: meta.Attr{Inode: i}}, 2, false)
		}
		files := uint64(0)
		err := long.each(top, func(m mark) {
			if m.kind == onlyName && m.inode == files && m.in.Path() == fmt.Sprint("/top/", files) {
				files++
			}
		})
		if err != nil || files != count || hasFile != (len(long.recent) < spoolBytes) {
			t.Errorf("in %s it gave %d files of %d, and held %d bytes: %v", folder, files, count, len(long.recent), err)
		}
		long.close()
	}
}
