package confine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// maxMappingsBytes bounds the list of a program's mappings, at some hundred thousand.
const maxMappingsBytes = 32 << 20

// removedMappings returns the files that a process has mapped and that have lost their names, by
// their old paths. A mapping keeps a file without a descriptor, so it fails for a program that maps a socket,
// or more than can be looked through. A process that has ended, or that the caller may not look into, has none.
func removedMappings(pid int) (removed []mapping, err error) {
	file, err := os.Open(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return nil, nil
	}
	defer file.Close()
	list := &io.LimitedReader{R: file, N: maxMappingsBytes}
	lines := bufio.NewScanner(list)
	for lines.Scan() {
		// The fields are the addresses, the rights, the offset, the device, the inode and the path.
		fields := strings.SplitN(lines.Text(), " ", 6)
		path := strings.TrimLeft(fields[len(fields)-1], " ")
		if strings.HasPrefix(path, "socket:") {
			return nil, errors.New("it has mapped a socket")
		}
		if strings.HasSuffix(path, " (deleted)") && len(fields) == 6 {
			removed = append(removed, mapping{inode: fields[4], path: path})
		}
	}
	if list.N == 0 || errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, errors.New("it has more mappings than can be looked through")
	}
	return removed, nil
}

type mapping struct{ inode, path string }
