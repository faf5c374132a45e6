package mount

import (
	"os"
	"testing"
)

func TestAReadFromTheKernelsCacheLetsADescriptorWrite(t *testing.T) {
	for name, fetch := range map[string]func(r *rig, earlier *os.File){
		"a later descriptor":  func(r *rig, earlier *os.File) { r.holds(earlier.Name(), "A.B.") },
		"one that stays open": func(r *rig, earlier *os.File) { readAt(r.openWith(earlier.Name(), os.O_RDONLY), 0, 4) },
		"an earlier one": func(r *rig, earlier *os.File) {
			must(earlier.Stat())
			readAt(earlier, 0, 4)
			r.ok(earlier.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", "...."))
			file, earlier := r.open(here.path("f")), r.openWith(here.path("f"), os.O_RDONLY)
			r.ok(writingAt("A", 0)(file))
			r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("B", 2)))
			fetch(r, earlier)
			readAt(file, 2, 1)
			if err := writingAt("C", 2)(file); err != nil {
				t.Errorf("a byte that it has read is refused: %v", err)
			}
		})
	}
}
