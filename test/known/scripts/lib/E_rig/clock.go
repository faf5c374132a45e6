//go:build known

package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A machine's time of day is made wrong in the private copy of the vDSO of each of its processes.
// The programs, their monotonic clocks and the host's clock stay as they are.
var (
	clocks   sync.Mutex
	offsets  = map[int]int32{}
	keeper   sync.Once
	vdsoLine = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) .*\[vdso\]`)
)

func shift(pid int, seconds int32) bool {
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); len(name) == 0 || strings.HasPrefix(string(name), "nsenter") || strings.HasPrefix(string(name), "rig") {
		return false
	}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	m := vdsoLine.FindSubmatch(maps)
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer mem.Close()
	if m == nil {
		return false
	}
	from, _ := strconv.ParseInt(string(m[1]), 16, 64)
	to, _ := strconv.ParseInt(string(m[2]), 16, 64)
	image := make([]byte, to-from)
	mem.ReadAt(image, from)
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return false
	}
	symbols, _ := file.DynamicSymbols()
	for _, s := range symbols {
		if s.Name == "__vdso_clock_gettime" {
			// mov eax, 228; syscall; test edi, edi; jnz +7; add qword [rsi], seconds; ret
			code := append(binary.LittleEndian.AppendUint32([]byte{0xb8, 228, 0, 0, 0, 0x0f, 5, 0x85, 0xff, 0x75, 7, 0x48, 0x81, 6}, uint32(seconds)), 0xc3)
			at, entry := to-30, from+int64(s.Value)
			if _, err = mem.WriteAt(code, at); err == nil {
				_, err = mem.WriteAt(binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(at-entry-5)), entry)
			}
			return err == nil
		}
	}
	return false
}

// skew sets how many seconds a machine's time of day is ahead, for its present and future processes.
func (r *Rig) skew(i int, seconds int32) {
	clocks.Lock()
	offsets[i] = seconds
	clocks.Unlock()
	keeper.Do(func() {
		go func() {
			has := map[string]int32{}
			for ; ; time.Sleep(15 * ms) {
				clocks.Lock()
				for i, seconds := range offsets {
					for _, pid := range r.pids(i) {
						program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
						if key := fmt.Sprint(pid, program); has[key] != seconds && shift(pid, seconds) {
							has[key] = seconds
						}
					}
					if seconds == 0 {
						delete(offsets, i)
					}
				}
				clocks.Unlock()
			}
		}()
	})
	sleep(0.1)
}

// skewAtOnce reaches a new warden before it has started any node.
func (r *Rig) skewAtOnce(i, pid int) {
	clocks.Lock()
	seconds := offsets[i]
	clocks.Unlock()
	for t := time.Now(); seconds != 0 && !shift(pid, seconds); {
		if time.Since(t) > 3*time.Second {
			trouble("cannot give a process a wrong clock")
		}
	}
}
