package test

import (
	"testing"

	"ledgerline/meta"
)

func TestACursorOutlivesTwoRecoveriesThatLoseNothing(t *testing.T) {
	d, cursor := watchBeforeDisaster(t)
	for _, name := range []string{"first", "second"} {
		d.do(meta.Request{Op: meta.OpCreate, Path: "watched/" + name})
		d.switchOff()
		d.lose(d.monitors()...)
		d.recover(nil, nothingLost)
		d.restart()
	}
	if path, err := d.resumeAfterChanges(cursor); err != nil || path != "first" {
		t.Errorf("after two recoveries the reader went on at %q (%v)", path, err)
	}
}
