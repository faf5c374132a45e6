package mount

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var (
	stressSeed  = flag.Uint64("stress-seed", 1, "the seed of TestThreeMountsAgreeWithAModelThroughFaults")
	stressTurns = flag.Int("stress-turns", 20, "how many turns each of its workers takes")
)

// stress is three mounts of one cell, and the workers that use them. Every fault
// passes, so no call may fail, except with ESTALE where writers take no lock.
type stress struct {
	*rig
	mounts  []*Mount
	workers sync.WaitGroup
	hired   uint64
	// checks look at the end, through a new mount.
	checks []func(*Mount)
	// start is closed once all workers are hired, since starting a process closes copies of their descriptors.
	start chan struct{}
}

// hire starts a worker, which stops at its first error.
func (s *stress) hire(name string, turn func(number int, random *rand.Rand) error) {
	s.hired++
	random := rand.New(rand.NewPCG(*stressSeed, s.hired))
	s.workers.Go(func() {
		<-s.start
		for number := range *stressTurns {
			if err := turn(number, random); err != nil {
				s.Errorf("%s, turn %d: %v", name, number, err)
				return
			}
		}
	})
}

func (s *stress) anyPath(random *rand.Rand, name string) string {
	return s.mounts[random.IntN(len(s.mounts))].path(name)
}

// mappers returns a process for each mount, with no file open.
func (s *stress) mappers() (all []mapper) {
	for range s.mounts {
		m := s.mapper(s.openWith(os.DevNull, os.O_RDONLY))
		s.ok(m.order("close", 0, "-"))
		all = append(all, m)
	}
	return all
}

// overwrite writes text through a mapping of a file of some size, which must first show old there.
func (m mapper) overwrite(path string, size, offset int, old, text string, sync bool) error {
	err := m.order("open", 0, path)
	if err != nil {
		return err
	}
	err = m.mmap(size)
	if err == nil {
		err = cmp.Or(m.order("expect", offset, old), m.write(offset, text))
	}
	if err == nil && sync {
		err = m.sync()
	}
	return cmp.Or(err, m.order("close", 0, "-"))
}

// useFile returns the first error of the open, the use and the close.
func useFile(path string, flags int, use func(*os.File) error) error {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), path)
	return cmp.Or(use(file), file.Close())
}

func writing(text string) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.WriteString(text)
		return err
	}
}

func writingAt(text string, offset int) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.WriteAt([]byte(text), int64(offset))
		return err
	}
}

func appendEitherWay(path, text string, byFlag bool) error {
	if byFlag {
		return useFile(path, os.O_WRONLY, func(file *os.File) error { return appendByFlag(file, text) })
	}
	return useFile(path, os.O_WRONLY|os.O_APPEND, writing(text))
}

// modelDirectory has the contents of a directory's files. Links to one file share a pointer.
type modelDirectory map[string]*[]byte

func (model modelDirectory) compare(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil || len(entries) != len(model) {
		return fmt.Errorf("%s lists %v, %v; want %v", dir, entries, err, slices.Sorted(maps.Keys(model)))
	}
	for name, want := range model {
		got, err := os.ReadFile(dir + "/" + name)
		if err != nil || !bytes.Equal(got, *want) {
			return fmt.Errorf("%s/%s holds %d bytes, %v; want %d others", dir, name, len(got), err, len(*want))
		}
	}
	return nil
}

// step makes one random call, in the model and in a directory, which any mount may show as elsewhere.
func (model modelDirectory) step(dir, elsewhere string, mapping mapper, random *rand.Rand) error {
	a, b := fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(3))
	path, other := dir+"/"+a, dir+"/"+b
	text := strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1000))
	offset, either := random.IntN(5*page), random.IntN(2) == 0
	file, choice := model[a], random.IntN(10)
	grow := func(size int) { *file = append(*file, make([]byte, max(0, size-len(*file)))...) }
	switch {
	case file == nil || choice == 0:
		model[a] = cmp.Or(file, new([]byte))
		*model[a] = []byte(text)
		return useFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, writing(text))
	case choice == 1:
		grow(offset)
		*file = append((*file)[:offset], text...)
		return useFile(path, os.O_WRONLY, func(open *os.File) error {
			// The kernel still has the size from before the truncation.
			return cmp.Or(os.Truncate(elsewhere+"/"+a, int64(offset)), flock(open, unix.LOCK_EX), appendByFlag(open, text))
		})
	case choice == 2:
		*file = append(*file, text...)
		return appendEitherWay(path, text, either)
	case choice <= 4 && len(*file) > 0 && (*file)[offset%len(*file)] != 0:
		offset %= len(*file)
		old := string((*file)[offset])
		text = text[:copy((*file)[offset:], text)]
		return mapping.overwrite(path, len(*file), offset, old, text, either)
	case choice <= 5:
		grow(offset + len(text))
		copy((*file)[offset:], text)
		return useFile(path, os.O_WRONLY, writingAt(text, offset))
	case choice == 6:
		grow(offset)
		*file = (*file)[:offset]
		return os.Truncate(path, int64(offset))
	case choice == 7:
		if model[b] != file {
			model[b] = file
			delete(model, a)
		}
		return unix.Rename(path, other)
	case model[b] == nil:
		model[b] = file
		return os.Link(path, other)
	}
	delete(model, a)
	return unix.Unlink(path)
}

// hireOwner has one user of a directory, who goes from mount to mount.
func (s *stress) hireOwner(dir string) {
	s.ok(os.Mkdir(s.mounts[0].path(dir), 0o755))
	model, mappers := modelDirectory{}, s.mappers()
	s.hire(dir, func(_ int, random *rand.Rand) error {
		i := random.IntN(len(s.mounts))
		return cmp.Or(model.step(s.mounts[i].path(dir), s.anyPath(random, dir), mappers[i], random), model.compare(s.anyPath(random, dir)))
	})
	s.checks = append(s.checks, func(m *Mount) { s.ok(model.compare(m.path(dir))) })
}

// hireAppenders has each mount append to one log. It must hold each confirmed line once, and nothing else.
func (s *stress) hireAppenders(name string, byFlag bool) {
	s.ok(s.mounts[0].write(name, ""))
	confirmed := make([][]string, len(s.mounts))
	for i, m := range s.mounts {
		s.hire(name, func(number int, _ *rand.Rand) error {
			line := fmt.Sprintf("%d-%d\n", i, number)
			err := appendEitherWay(m.path(name), line, byFlag)
			if err == nil {
				confirmed[i] = append(confirmed[i], line)
			}
			if byFlag && errors.Is(err, syscall.ESTALE) {
				return nil
			}
			return err
		})
	}
	s.checks = append(s.checks, func(m *Mount) {
		got := slices.Sorted(strings.Lines(string(must(os.ReadFile(m.path(name))))))
		want := slices.Sorted(slices.Values(slices.Concat(confirmed...)))
		if len(want) == 0 || !slices.Equal(got, want) {
			s.Errorf("%s holds %q; want %q", name, got, want)
		}
	})
}

// hireCounters has each mount add to one number under a lock, by writes and through mappings.
func (s *stress) hireCounters(name string, lock func(file *os.File, take bool) error) {
	const digits = 12
	show := func(value int) string { return fmt.Sprintf("%0*d", digits, value) }
	s.ok(s.mounts[0].write(name, show(0)))
	for i, mapping := range s.mappers() {
		s.hire(name, func(_ int, random *rand.Rand) error {
			return useFile(s.mounts[i].path(name), os.O_RDWR, func(file *os.File) error {
				err := lock(file, true)
				if err != nil {
					return err
				}
				old, err := io.ReadAll(file)
				value, malformed := strconv.Atoi(string(old))
				if err != nil || malformed != nil {
					return cmp.Or(err, malformed)
				}
				if random.IntN(2) == 0 {
					err = mapping.overwrite(file.Name(), digits, 0, string(old), show(value+1), random.IntN(2) == 0)
				} else {
					err = writingAt(show(value+1), 0)(file)
				}
				if err == nil && random.IntN(2) == 0 {
					err = lock(file, false)
				}
				return err
			})
		})
	}
	s.checks = append(s.checks, func(m *Mount) { s.holds(m.path(name), show(len(s.mounts)**stressTurns)) })
}

// hireSlots has each mount keep one file open, and sync its own bytes of it.
func (s *stress) hireSlots(name string) {
	const width = 8
	s.ok(s.mounts[0].write(name, strings.Repeat(".", width*len(s.mounts))))
	for i, m := range s.mounts {
		file := s.open(m.path(name))
		s.hire(name, func(number int, random *rand.Rand) error {
			text := fmt.Sprintf("%*d", width, number)
			err := cmp.Or(writingAt(text, i*width)(file), file.Sync())
			all, unread := os.ReadFile(s.anyPath(random, name))
			if err == nil && unread == nil && string(all[i*width:][:width]) != text {
				return fmt.Errorf("slot %d is not %q in %q", i, text, all)
			}
			return cmp.Or(err, unread)
		})
	}
	s.checks = append(s.checks, func(m *Mount) {
		s.holds(m.path(name), strings.Repeat(fmt.Sprintf("%*d", width, *stressTurns-1), len(s.mounts)))
	})
}

// hirePublisher has a file replaced by renames. A reader gets one whole version, and none older than was confirmed.
func (s *stress) hirePublisher(name string) {
	edition := func(version int64) string { return strings.Repeat(fmt.Sprintf("%08d", version), 2000) }
	s.ok(s.mounts[0].write(name, edition(0)))
	var published atomic.Int64
	s.hire("publisher", func(number int, random *rand.Rand) error {
		path := s.anyPath(random, name)
		err := cmp.Or(os.WriteFile(path+".new", []byte(edition(int64(number+1))), 0o644), unix.Rename(path+".new", path))
		published.Store(int64(number + 1))
		return err
	})
	s.hire("subscriber", func(_ int, random *rand.Rand) error {
		least := published.Load()
		text, err := os.ReadFile(s.anyPath(random, name))
		version, _ := strconv.ParseInt(string(text[:min(8, len(text))]), 10, 64)
		if err == nil && (version < least || string(text) != edition(version)) {
			return fmt.Errorf("read %d bytes of version %d after version %d", len(text), version, least)
		}
		return err
	})
}

// harm refuses some bundles, loses the replies to others, restarts the gateway and collects blobs, until the result is called.
func (s *stress) harm() (stop func()) {
	fates := rand.New(rand.NewPCG(*stressSeed, 0))
	s.cell.DecideWithCaches(func(int, []meta.Call) gatewaytest.Fate {
		return map[int]gatewaytest.Fate{0: gatewaytest.Overloaded, 1: gatewaytest.NoMajority, 2: gatewaytest.Doubted}[fates.IntN(300)]
	})
	var stopped atomic.Bool
	var harming sync.WaitGroup
	harming.Go(func() {
		for rest := 200 * time.Millisecond; !stopped.Load(); rest = min(2*rest, time.Second) {
			time.Sleep(rest)
			s.cell.Gateways[0].Kill()
			s.cell.Gateways[0].Start()
			// The trash would spare every blob that a mount may still be reading.
			if err := s.client.EmptyTrash(s.Context()); err != nil && !isRefusal(err) && !errors.Is(err, meta.OutcomeUnknown) {
				s.Errorf("emptying the trash: %v", err)
			}
			if _, err := s.store.Collect(s.Context(), s.client, false); err != nil && !isRefusal(err) {
				s.Errorf("collecting: %v", err)
			}
		}
	})
	return func() {
		stopped.Store(true)
		harming.Wait()
		s.cell.Decide(nil)
	}
}

func TestThreeMountsAgreeWithAModelThroughFaults(t *testing.T) {
	s := &stress{rig: newRig(t), start: make(chan struct{})}
	s.mounts = []*Mount{s.mount(), s.mount(), s.mount()}
	for i := range 3 {
		s.hireOwner(fmt.Sprint("own", i))
	}
	s.hireAppenders("O_APPEND", false)
	s.hireAppenders("RWF_APPEND", true)
	s.hireCounters("flock", func(file *os.File, take bool) error {
		return flock(file, map[bool]int{true: unix.LOCK_EX, false: unix.LOCK_UN}[take])
	})
	s.hireCounters("fcntl", func(file *os.File, take bool) error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[take]})
	})
	s.hirePublisher("current")
	s.hireSlots("slots")
	stop := s.harm()
	close(s.start)
	s.workers.Wait()
	stop()
	s.collect()
	last := s.mount()
	for _, check := range s.checks {
		check(last)
	}
}
