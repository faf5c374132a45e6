package mount

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWriteThatRefusesToAppendStaysAtItsOffset(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", "012345"))
	file := r.openWith(m.path("f"), os.O_WRONLY|os.O_APPEND)
	want := "01X345\x00X!"
	for _, offset := range []int64{2, 7} {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("X")}, offset, unix.RWF_NOAPPEND)
		if err == syscall.EOPNOTSUPP { // before Linux 6.9
			want = "012345!"
			continue
		}
		r.ok(err)
	}
	must(file.WriteString("!"))
	r.ok(file.Close())
	r.holds(file.Name(), want)
}
