package mount

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	mapperVariable = "LEDGERLINE_TEST_MAPPER"
	page           = 4096
)

func TestMain(m *testing.M) {
	if os.Getenv(mapperVariable) != "" {
		serveMapping()
		return
	}
	syscall.Umask(0o022) // a temporary folder that its group may write is refused as a store
	m.Run()
}

// serveMapping obeys a mapper's orders on descriptor 3, and answers each with an errno.
func serveMapping() {
	var mapping []byte
	orders := bufio.NewReader(os.Stdin)
	for {
		var order, text string
		var number int
		_, err := fmt.Fscanln(orders, &order, &number, &text)
		if err != nil {
			return
		}
		switch order {
		case "open": // in place of descriptor 3, after a "close"
			err = openAsThird(text, unix.O_RDWR)
		case "openToRead":
			err = openAsThird(text, unix.O_RDONLY)
		case "close":
			_ = unix.Munmap(mapping) // there may be none
			mapping = nil
			err = unix.Close(3)
		case "drop": // the descriptor, and not the mapping
			err = unix.Close(3)
		case "unmap":
			err = unix.Munmap(mapping)
		case "grow": // to some size, with a text at the new end
			err = unix.Ftruncate(3, int64(number))
			copy(mapping[number-len(text):], text)
		case "map":
			mapping, err = unix.Mmap(3, 0, number, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			if err == syscall.EACCES {
				mapping, err = unix.Mmap(3, 0, number, unix.PROT_READ, unix.MAP_SHARED)
			}
		case "write":
			copy(mapping[number:], text)
		case "zero": // as many bytes as the text has
			clear(mapping[number:][:len(text)])
		case "expect":
			if !strings.HasPrefix(string(mapping[number:]), text) {
				err = syscall.EBADMSG
			}
		case "sync":
			err = unix.Msync(mapping, unix.MS_SYNC)
		}
		errno, _ := err.(syscall.Errno)
		fmt.Println(int(errno))
	}
}

func openAsThird(path string, flags int) error {
	fd, err := unix.Open(path, flags, 0)
	if err != nil || fd == 3 {
		return err
	}
	defer unix.Close(fd)
	return unix.Dup3(fd, 3, 0)
}

// mapper is a process that maps a file for a test, since one that serves a mount must not fault on it.
// Starting it closes a copy of each of the test's descriptors, and so saves their files.
type mapper struct {
	orders  io.Writer
	answers *bufio.Reader
	cmd     *exec.Cmd
}

func (r *rig) mapper(file *os.File) mapper {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), mapperVariable+"=1", "GORACE=atexit_sleep_ms=0")
	cmd.ExtraFiles = []*os.File{file}
	orders := must(cmd.StdinPipe())
	m := mapper{orders, bufio.NewReader(must(cmd.StdoutPipe())), cmd}
	r.ok(cmd.Start())
	r.Cleanup(func() {
		orders.Close()
		if cmd.ProcessState == nil { // or else it was killed
			r.ok(cmd.Wait())
		}
	})
	r.ok(m.order("start", 0, "-"))
	return m
}

func (m mapper) order(order string, number int, text string) error {
	fmt.Fprintln(m.orders, order, number, text)
	var errno syscall.Errno
	_, err := fmt.Fscanln(m.answers, &errno)
	if err == nil && errno != 0 {
		return errno
	}
	return err
}

func (m mapper) kill() {
	_ = m.cmd.Process.Kill() // it has no other way to end
	_ = m.cmd.Wait()         // it reports the signal
}

func (m mapper) mmap(length int) error               { return m.order("map", length, "-") }
func (m mapper) write(offset int, text string) error { return m.order("write", offset, text) }
func (m mapper) sync() error                         { return m.order("sync", 0, "-") }

func TestEveryMappingIsToldThatItsChangesWereDropped(t *testing.T) {
	for name, between := range map[string]func(*Mount){
		"at the save": func(*Mount) {},
		"at an open":  func(here *Mount) { must(os.Open(here.path("f"))).Close() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", strings.Repeat(".", 2*page)))
			files := []*os.File{r.open(here.path("f")), r.open(here.path("f"))}
			mappings := []mapper{r.mapper(files[0]), r.mapper(files[1])}
			for i, mapping := range mappings {
				r.ok(mapping.mmap(2 * page))
				r.ok(mapping.write(i*page, "mine"))
			}
			other := r.open(there.path("f"))
			must(other.WriteAt([]byte("theirs"), page))
			r.ok(other.Close())
			between(here)

			r.want(files[1].Sync(), syscall.ESTALE)
			r.want(mappings[0].sync(), syscall.ESTALE)
			r.want(files[0].Sync(), syscall.ESTALE)
			r.want(files[0].Close(), syscall.ESTALE)
		})
	}
}

func TestAStatDropsNoMappedWrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	dots := strings.Repeat(".", page-4)
	r.ok(here.write("f", strings.Repeat(".", 2*page)))
	file, other := r.open(here.path("f")), r.open(there.path("f"))
	mapping := r.mapper(file)
	r.ok(lockRange(file, unix.F_WRLCK, 0, page))
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(0, "mine"))
	must(other.WriteAt([]byte("ours"), page))
	r.ok(other.Close())
	must(os.Stat(here.path("f")))
	r.ok(lockRange(file, unix.F_UNLCK, 0, page))
	r.holds(there.path("f"), "mine"+dots+"ours"+dots)
}
