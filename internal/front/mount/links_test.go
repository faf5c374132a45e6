package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// TestHardLinksWithAnOrdinaryCertificate uses the one link that a user can reach
// of files whose other links are gone or shut away, and perhaps too many for one page of places.
func TestHardLinksWithAnOrdinaryCertificate(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprintf("cache=%v", cache), func(t *testing.T) {
			r := newRig(t)
			r.useHardLinks(r.mount(), r.mountAs(gatewaytest.User, cache))
		})
	}
}

func (r *rig) useHardLinks(admin, user *Mount) {
	r.shell(admin, 0, fmt.Sprintf(`mkdir first open && mkdir -m 700 closed &&
		echo a >first/gone && echo b >closed/shut && echo c >closed/many && chmod 666 first/* closed/* &&
		for i in $(seq %d); do ln closed/many closed/$i; done &&
		ln first/gone closed/shut closed/many open && rm -r first`, meta.MaxPlaces), "")
	must(os.ReadDir(user.path("open")))
	for name, text := range map[string]string{"gone": "a\n", "shut": "b\n", "many": "c\n"} {
		path := user.path("open/" + name)
		r.holds(path, text)
		r.ok(unix.Access(path, unix.W_OK))
		r.ok(user.write("open/"+name, "new"))
		r.holds(admin.path("open/"+name), "new")
		r.ok(unix.Utimes(path, nil))
		r.ok(unix.Setxattr(path, "user.k", []byte("v"), 0))
		if size := must(unix.Getxattr(path, "user.k", make([]byte, 8))); size != 1 {
			r.Fatalf("%s: the attribute has %d bytes", name, size)
		}
	}
	r.shell(admin, 0, "chmod 600 open/many", "")
	_, err := os.ReadFile(user.path("open/many"))
	r.want(err, syscall.EACCES)
}
