package mount

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// TestTwoMountsWriteOneFile has both write without locks, and checks each fsync
// against a model: it fails exactly if it would replace a byte that the other saved.
func TestTwoMountsWriteOneFile(t *testing.T) {
	r := newRig(t)
	mounts := []*Mount{r.mount(), r.mount()}
	random := rand.New(rand.NewPCG(1, 2))
	outcomes := map[bool]int{}
	for round := range 150 {
		want := bytes.Repeat([]byte{'.'}, random.IntN(300))
		r.ok(mounts[0].write("f", string(want)))
		var files [2]*os.File
		var written [2]map[int]bool
		for i, m := range mounts {
			files[i] = must(os.OpenFile(m.path("f"), os.O_RDWR, 0))
			written[i] = map[int]bool{}
			for range 1 + random.IntN(5) {
				at, length := random.IntN(400), 1+random.IntN(30)
				must(files[i].WriteAt(bytes.Repeat([]byte{'a' + byte(i)}, length), int64(at)))
				for offset := range length {
					written[i][at+offset] = true
				}
			}
		}
		overlap := false
		for offset := range written[1] {
			overlap = overlap || written[0][offset]
		}
		outcomes[overlap]++
		for i, file := range files {
			if i == 1 && overlap {
				r.want(file.Sync(), syscall.ESTALE)
				r.want(file.Close(), syscall.ESTALE)
				break
			}
			r.ok(file.Sync())
			for offset := range written[i] {
				want = append(want, make([]byte, max(offset+1-len(want), 0))...)
				want[offset] = 'a' + byte(i)
			}
			seen := make([]byte, 500)
			count, _ := file.ReadAt(seen, 0)
			if !bytes.Equal(seen[:count], want) {
				t.Fatalf("round %d: after its fsync, mount %d reads %q, want %q", round, i, seen[:count], want)
			}
			r.ok(file.Close())
		}
		r.holds(mounts[0].path("f"), string(want))
		r.holds(mounts[1].path("f"), string(want))
	}
	if outcomes[true] < 20 || outcomes[false] < 20 {
		t.Errorf("too few rounds of one kind: %v", outcomes)
	}
}

func TestWhatIsLaidOverAnotherMountsWrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, c := range map[string]struct {
		// edit is made in "0123" while the other mount saves "0X2345".
		edit func(plain, appending *os.File)
		// want is empty if the edit must be refused.
		want string
	}{
		"append":            {func(_, a *os.File) { must(a.WriteString("ab")) }, "0X2345ab"},
		"append and write":  {func(p, a *os.File) { must(a.WriteString("ab")); must(p.WriteAt([]byte("c"), 0)) }, "cX2345ab"},
		"write into append": {func(p, a *os.File) { must(a.WriteString("ab")); must(p.WriteAt([]byte("c"), 5)) }, ""},
		"grow":              {func(p, _ *os.File) { must(0, p.Truncate(7)) }, "0X2345\x00"},
		"grow less":         {func(p, _ *os.File) { must(0, p.Truncate(5)) }, "0X2345"},
		"shrink":            {func(p, _ *os.File) { must(0, p.Truncate(3)) }, ""},
		"empty":             {func(p, _ *os.File) { must(0, p.Truncate(0)) }, ""},
		"punch beside":      {func(p, _ *os.File) { punch(p, 2) }, "0X\x00345"},
		"punch over":        {func(p, _ *os.File) { punch(p, 1) }, ""},
	} {
		r.ok(here.write(name, "0123"))
		plain := must(os.OpenFile(here.path(name), os.O_RDWR, 0))
		appending := must(os.OpenFile(here.path(name), os.O_WRONLY|os.O_APPEND, 0))
		c.edit(plain, appending)
		r.ok(useFile(there.path(name), os.O_WRONLY, writingXAnd45))
		err := errors.Join(plain.Sync(), appending.Close(), plain.Close())
		if c.want == "" {
			r.want(err, syscall.ESTALE)
			c.want = "0X2345"
		} else {
			r.ok(err)
		}
		r.holds(there.path(name), c.want)
		r.holds(here.path(name), c.want)
	}
}

// writingXAnd45 makes "0X2345" of "0123", and writes no other byte.
func writingXAnd45(file *os.File) error {
	return errors.Join(writingAt("X", 1)(file), writingAt("45", 4)(file))
}

func punch(file *os.File, offset int64) {
	must(0, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, 1))
}

func TestAnAppendWhoseOutcomeWasUnknownIsNotRepeated(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "0"))
	file := must(os.OpenFile(here.path("f"), os.O_WRONLY|os.O_APPEND, 0))
	must(file.WriteString("a"))
	// The save takes effect, its reply is lost, and the session ends before it is asked again.
	session := here.fs.cell.adopt(nil).ID()
	saved, ended := make(chan struct{}), make(chan struct{})
	first := true
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		switch {
		case calls[0].Op == meta.OpCloseSession:
			close(ended)
		case calls[0].Op == meta.OpSetAttr && first:
			first = false
			close(saved)
			return gatewaytest.Doubted
		case calls[0].Op == meta.OpSetAttr:
			select {
			case <-ended:
			default:
				return gatewaytest.Overloaded
			}
		}
		return gatewaytest.Answered
	})
	go func() {
		<-saved
		must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: session}))
	}()
	r.want(file.Sync(), syscall.EIO)
	r.cell.Decide(nil)
	must(file.WriteString("b"))
	r.ok(file.Close())
	r.holds(there.path("f"), "0ab")
}
