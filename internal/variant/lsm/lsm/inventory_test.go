package lsm

import (
	"errors"
	"os"
	"testing"

	"ledgerline/internal/core/variant"
)

func TestAReplacedFileIsDamageOnlyIfItDiffers(t *testing.T) {
	for _, name := range []string{manifestName, tableName(1)} {
		r := newRig(t, 1)
		r.apply(map[string][]byte{keyOf(1, 1): r.node()})
		r.settle()
		path := r.tree.pathOf(name)
		replace := func(contents []byte) error {
			r.check(errors.Join(os.WriteFile(path+".twin", contents, 0o600), os.Rename(path+".twin", path)))
			return r.tree.CheckFiles()
		}
		contents, err := os.ReadFile(path)
		r.check(err)
		r.check(replace(contents))
		err = replace(make([]byte, len(contents)))
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Errorf("zeros in place of %s gave %v", name, err)
		}
	}
}
