package contents

import "testing"

func TestOnlyPagesThatTheKernelHasDroppedAreForgotten(t *testing.T) {
	var p Pages
	page := make([]byte, PageBytes)
	old, readAgain, young := int64(0), PageBytes, int64(groupBytes)
	p.NoteRead(page, old, 1)
	p.NoteRead(page, readAgain, 1)
	p.NoteRead(page, young, 2)
	p.ForgetBefore(2, func(dropped Extent) {
		if dropped != (Extent{0, groupBytes}) || p.Exchange(page, old).Before == nil {
			t.Errorf("the kernel is to drop %v, and could not write that back", dropped)
		}
		p.NoteRead(page, readAgain, 3)
	})
	for offset, isKnown := range map[int64]bool{old: false, readAgain: true, young: true} {
		if (p.Exchange(page, offset).Before != nil) != isKnown {
			t.Errorf("whether the page at %d is known should be %v", offset, isKnown)
		}
	}
}
