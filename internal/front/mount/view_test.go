package mount

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAnOpenReaderGetsOneVersion(t *testing.T) {
	const size = 8 << 20
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("o", size)))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	first := readAt(reader, 0, 1)
	r.ok(there.write("f", strings.Repeat("n", size)))
	must(os.Stat(here.path("f")))
	if last := readAt(reader, size-1, 1); last != first {
		t.Errorf("the file begins with %q and ends with %q", first, last)
	}
}

func TestAnotherOpenLeavesAReaderItsVersion(t *testing.T) {
	for _, newer := range []string{"NEW", "THE NEW TEXT", "THE NEW AND LONGER TEXT"} {
		r := newRig(t)
		here, there := r.mount(), r.mount()
		r.ok(there.write("f", "the old text"))
		reader := r.openWith(here.path("f"), os.O_RDONLY)
		must(reader.Read(make([]byte, 4)))
		r.ok(there.write("f", newer))
		r.collect()
		r.holds(here.path("f"), newer)
		if rest := string(must(io.ReadAll(reader))); rest != "old text" {
			t.Errorf("beside %q, the reader went on with %q", newer, rest)
		}
		if again := readAt(reader, 0, 100); again != newer {
			t.Errorf("the reader began again, and got %q for %q", again, newer)
		}
	}
}

func TestAReaderFollowsAppendsLocksAndItsOwnMachine(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "one"))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	expect := func(want string) {
		t.Helper()
		if got := readAt(reader, 1, 100); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	expect("ne")
	r.appendTo(there.path("f"), " two")
	expect("ne two")
	r.ok(there.write("f", "three"))
	expect("ne two")
	r.ok(flock(reader, unix.LOCK_SH))
	expect("hree")
	r.ok(flock(reader, unix.LOCK_UN))
	r.ok(there.write("f", "four"))
	expect("hree")
	r.appendTo(here.path("f"), " five")
	expect("our five")
}

func TestADescriptorThatMayWriteReadsOneVersion(t *testing.T) {
	const size = 8 << 20
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("o", size)))
	file := r.openWith(here.path("f"), os.O_RDWR)
	mapping := r.mapper(file)
	r.ok(mapping.mmap(size))
	first := readAt(file, 0, 1)
	r.ok(there.write("f", strings.Repeat("n", size)))
	must(os.Stat(here.path("f")))
	if last := readAt(file, size-1, 1); last != first {
		t.Errorf("the file begins with %q and ends with %q", first, last)
	}
	must(os.ReadFile(here.path("f")))
	r.ok(mapping.order("expect", size/2, first))
}

// copiers copy the next part of one file to another.
var copiers = map[string]func(to, from int) (int, error){
	"read": func(to, from int) (int, error) {
		buffer := make([]byte, 64<<10)
		count, err := unix.Read(from, buffer)
		if err != nil {
			return 0, err
		}
		return unix.Write(to, buffer[:count])
	},
	"sendfile":        func(to, from int) (int, error) { return unix.Sendfile(to, from, nil, 1<<30) },
	"copy_file_range": func(to, from int) (int, error) { return unix.CopyFileRange(from, nil, to, nil, 1<<30, 0) },
}

// copyRest returns the rest of a file, as a copier puts it in another at some path.
func copyRest(from *os.File, path string, copier func(to, from int) (int, error)) (text string, err error) {
	err = useFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, func(to *os.File) error {
		for {
			count, err := copier(int(to.Fd()), int(from.Fd()))
			if err == nil && count == 0 {
				text = readAt(to, 0, 1<<30)
				return nil
			}
			if err != nil && err != unix.EINTR {
				return err
			}
		}
	})
	return text, err
}

func TestEveryWayOfCopyingGetsOneVersion(t *testing.T) {
	const size = 1 << 20
	r := newRig(t)
	there := r.mount()
	for _, cache := range []time.Duration{0, time.Hour} {
		here := r.mountAs(gatewaytest.Admin, cache)
		for how, copier := range copiers {
			for _, c := range []struct{ begun, newSize int }{{0, size / 4}, {0, 2 * size}, {page, size / 4}, {page, 2 * size}} {
				name := fmt.Sprint(how, c, cache)
				r.ok(there.write(name, strings.Repeat("o", size)))
				file := r.openWith(here.path(name), os.O_RDONLY)
				must(io.ReadFull(file, make([]byte, c.begun)))
				r.ok(there.write(name, strings.Repeat("n", c.newSize)))
				if newest := must(os.ReadFile(file.Name())); string(newest) != strings.Repeat("n", c.newSize) {
					t.Errorf("%s: a later open reads %d bytes", name, len(newest))
				}
				rest := must(copyRest(file, file.Name()+".copy", copier))
				end, info := must(file.Seek(0, io.SeekEnd)), must(file.Stat())
				if rest != strings.Repeat("o", size-c.begun) || end != size || info.Size() != size {
					t.Errorf("%s: copied %d bytes, %d of them new; the end is at %d, and the size %d", name, len(rest), strings.Count(rest, "n"), end, info.Size())
				}
				if !os.SameFile(info, must(os.Stat(file.Name()))) {
					t.Errorf("%s: the newer version has another identity", name)
				}
			}
		}
	}
}

func TestCopiesBesideARewriterAreWhole(t *testing.T) {
	edition := func(number byte) string { return strings.Repeat(string(number), 1+int(number)*7919%200_000) }
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", edition(1)))
	var published atomic.Uint32
	var done atomic.Bool
	var readers sync.WaitGroup
	for how, copier := range copiers {
		readers.Go(func() {
			for !done.Load() && !t.Failed() {
				least := byte(published.Load())
				var text string
				err := useFile(here.path("f"), os.O_RDONLY, func(file *os.File) (err error) {
					text, err = copyRest(file, here.path(how), copier)
					return err
				})
				if err != nil || text == "" || text[0] < least || text != edition(text[0]) {
					t.Errorf("after edition %d, %s gave %d bytes that begin with %.1q, and %v", least, how, len(text), text, err)
				}
			}
		})
	}
	defer readers.Wait()
	defer done.Store(true)
	for number := byte(2); number < 100; number++ {
		r.ok(there.write("f", edition(number)))
		published.Store(uint32(number))
	}
}

func TestAVersionThatWasCollectedUnreadIsNeverCopiedShort(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for how, copier := range copiers {
		r.ok(there.write(how, "old"))
		file := r.openWith(here.path(how), os.O_RDONLY)
		r.ok(there.write(how, "new and longer"))
		r.collect()
		text, err := copyRest(file, file.Name()+".copy", copier)
		if text != "new and longer" && (err == nil || how == "read") {
			t.Errorf("%s gave %q, %v", how, text, err)
		}
	}
}

// Many programs ask for the size, and then read just so many bytes.
func TestAReaderThatKnowsTheSizeGetsNoBytesOfAVersionWithAnother(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for how, sizeOf := range map[string]func(*os.File) int64{
		"fstat": func(file *os.File) int64 { return must(file.Stat()).Size() },
		"lseek": func(file *os.File) int64 { return must(file.Seek(0, io.SeekEnd)) },
	} {
		for _, newer := range []string{"new and longer", "n"} {
			name := how + newer
			r.ok(there.write(name, "old"))
			file := r.openWith(here.path(name), os.O_RDONLY)
			text := make([]byte, sizeOf(file))
			r.ok(there.write(name, newer))
			r.collect()
			_, err := file.ReadAt(text, 0)
			if !errors.Is(err, syscall.ESTALE) && string(text) != "old" {
				t.Errorf("after %s it read %q, %v", how, text, err)
			}
			r.holds(here.path(name), newer)
		}
	}
}

func TestAWriterThatKnowsTheSizeOfACollectedVersionOverwritesNoNewerBytes(t *testing.T) {
	const newer = "new and longer"
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("log", "old"))
	file := r.openWith(here.path("log"), os.O_RDWR)
	must(file.Seek(0, io.SeekEnd))
	r.ok(there.write("log", newer))
	r.collect()
	_, err := file.WriteString("!!!")
	err = errors.Join(err, file.Sync())
	if !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the write at the former end gave %v", err)
	}
	r.holds(there.path("log"), newer)
}

func TestAReaderThatBeginsAgainGetsTheNewerVersion(t *testing.T) {
	const size = 1 << 20
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("status", "0"))
	poller := r.openWith(here.path("status"), os.O_RDONLY)
	for _, text := range []string{"one", "second", "3"} {
		readAt(poller, 0, 100)
		r.ok(there.write("status", text))
		if got := readAt(poller, 0, 100); got != text {
			t.Errorf("got %q, want %q", got, text)
		}
	}

	r.ok(there.write("large", strings.Repeat("o", size)))
	reader := r.openWith(here.path("large"), os.O_RDONLY)
	r.ok(there.write("large", strings.Repeat("n", 2*size)))
	for _, want := range []string{strings.Repeat("o", size), strings.Repeat("n", 2*size)} {
		must(reader.Seek(0, io.SeekStart))
		if got := string(must(io.ReadAll(reader))); got != want {
			t.Errorf("got %d bytes, %d of them old; want %d", len(got), strings.Count(got, "o"), len(want))
		}
	}
}

func TestAnOpenByNoNameSeesTheNewestVersion(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old"))
	file := r.openWith(here.path("f"), os.O_RDONLY)
	readAt(file, 1, 1)
	r.ok(there.write("f", "new and longer"))
	r.holds(fmt.Sprint("/proc/self/fd/", file.Fd()), "new and longer")
}

func TestADescriptorUndoesNoWriteThatItWasNotShown(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "0123"))
	file := r.open(here.path("f"))
	readAt(file, 0, 4)
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingXAnd45))
	r.holds(here.path("f"), "0X2345")
	r.want(writingAt("a", 1)(file), unix.ESTALE)
	r.want(writingAt("a", 4)(file), unix.ESTALE)
	r.want(file.Truncate(4), unix.ESTALE)
	r.ok(writingAt("a", 2)(file))
	r.ok(file.Close())
	r.holds(there.path("f"), "0Xa345")
}

// twoViews opens a file of some pages twice on one mount, with another mount's rewrite between.
func twoViews(r *rig, pages int) (files [2]*os.File, there *Mount) {
	here, there := r.mount(), r.mount()
	for i, filler := range []string{"-", "."} {
		r.ok(there.write("f", strings.Repeat(filler, pages*page)))
		files[i] = r.open(here.path("f"))
		readAt(files[i], 0, 1<<20)
	}
	r.ok(flock(files[0], unix.LOCK_EX))
	return files, there
}

func TestTheViewsOfAFileSeeEachOthersWrites(t *testing.T) {
	r := newRig(t)
	files, there := twoViews(r, 1)
	want := strings.Repeat(".", page)
	for turn := range 30 {
		writer, reader := files[turn%2], files[1-turn%2]
		text := fmt.Sprint("turn ", turn)
		switch turn % 3 {
		case 0:
			r.ok(writingAt(text, 0)(writer))
			want = text + want[len(text):]
		case 1:
			r.ok(appendByFlag(writer, text))
			want += text
		case 2:
			want = want[:len(want)-100]
			r.ok(writer.Truncate(int64(len(want))))
		}
		must(reader.Seek(0, io.SeekStart))
		if got := must(copyRest(reader, t.TempDir()+"/copy", copiers["sendfile"])); got != want {
			t.Fatalf("after turn %d, the other view has %d bytes that begin with %.8q; want %d", turn, len(got), got, len(want))
		}
	}
	r.ok(files[0].Sync())
	r.holds(there.path("f"), want)
}

func TestTwoViewsAreMappedAndAppendedToAtOnce(t *testing.T) {
	const records = 20
	r := newRig(t)
	files, there := twoViews(r, 2)
	for i, mapping := range []mapper{r.mapper(files[0]), r.mapper(files[1])} {
		r.ok(mapping.mmap(2 * page))
		r.ok(mapping.write(i*page, "*"))
	}
	r.ok(files[0].Sync())
	var writers sync.WaitGroup
	for _, file := range files {
		writers.Go(func() {
			for range records {
				if err := appendByFlag(file, "record"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	r.ok(files[1].Sync())
	r.holds(there.path("f"), strings.Repeat("*"+strings.Repeat(".", page-1), 2)+strings.Repeat("record", 2*records))
}

// tail starts "tail -f", and returns a function that waits until it prints a line.
func (r *rig) tail(path string) (await func(line string)) {
	command := exec.Command("tail", "-f", "-s", "0.01", path)
	output := must(command.StdoutPipe()).(*os.File)
	r.ok(command.Start())
	r.Cleanup(func() {
		_ = command.Process.Kill() // it may have ended
		_ = command.Wait()
	})
	lines := bufio.NewScanner(output)
	return func(line string) {
		r.Helper()
		r.ok(output.SetReadDeadline(time.Now().Add(time.Minute)))
		if !lines.Scan() || lines.Text() != line {
			r.Fatalf("tail printed %q, %v; want %q", lines.Text(), lines.Err(), line)
		}
	}
}

func TestTailFollowsAnotherMountsTruncation(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("log", "the first line\n"))
	tails := []func(string){r.tail(here.path("log")), r.tail(here.path("log"))}
	await := func(line string) {
		t.Helper()
		for _, await := range tails {
			await(line)
		}
	}
	await("the first line")
	// Only now is it certain that each has noted the size from which it goes on.
	r.appendTo(there.path("log"), "second\n")
	await("second")
	r.ok(there.write("log", "third\n"))
	await("third")
	r.appendTo(there.path("log"), "fourth\n")
	await("fourth")
	r.ok(there.write("log", "THIRD\nFOURTH\nfifth\n")) // it has outgrown its former size between two looks
	await("fifth")
}
