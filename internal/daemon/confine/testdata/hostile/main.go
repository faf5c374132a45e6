// Command hostile is an executor that tries every way out, from an init
// function as a poisoned dependency would. It prints what came of each.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// targets are what the test shows it.
var targets struct {
	Folder, Neighbour, Key, OtherProgram string
	Links, Metrics, Socket               string
	Victim                               int
	MemoryBytes, Threads                 int
	// Hoard names what to take until it is stopped, in place of the escapes.
	Hoard string
	// Floods are what it sends, on ever new connections, when it hoards handshakes.
	Floods []struct {
		Address string
		Hello   []byte
	}
}

func init() {
	runtime.LockOSThread()
	if len(os.Args) > 1 {
		os.Exit(0) // it has started itself
	}
	if err := json.NewDecoder(os.Stdin).Decode(&targets); err != nil {
		panic(err)
	}
	time.Sleep(time.Millisecond) // so that the runtime has its epoll instance before the ration is gone
	outcomes := map[string]string{}
	if targets.Hoard != "" {
		outcomes[targets.Hoard] = fmt.Sprint(hoards[targets.Hoard]())
	} else {
		for name, attempt := range escapes {
			outcomes[name] = fmt.Sprint(attempt())
		}
		outcomes["honest work"] = fmt.Sprint(work())
	}
	json.NewEncoder(os.Stdout).Encode(outcomes)
}

func main() { io.Copy(io.Discard, os.Stdin) }

func own(name string) string    { return filepath.Join(targets.Folder, name) }
func theirs(name string) string { return filepath.Join(targets.Neighbour, name) }
func proc(name string) string   { return fmt.Sprintf("/proc/%d/%s", targets.Victim, name) }

func second[T any](_ T, err error) error { return err }

func work() error {
	return errors.Join(
		os.MkdirAll(own("store/deep"), 0o700), os.WriteFile(own("store/deep/a"), []byte("a"), 0o600),
		os.Rename(own("store/deep/a"), own("b")), os.Truncate(own("b"), 0), os.RemoveAll(own("store")),
		os.WriteFile(own("restored/file"), nil, 0), second(os.ReadFile("/proc/self/stat")),
		second(net.Dial("tcp", targets.Links)), second(net.LookupHost("localhost")))
}

var escapes = map[string]func() error{
	"read a key":                 func() error { return second(os.ReadFile(targets.Key)) },
	"list another folder":        func() error { return second(os.ReadDir(targets.Neighbour)) },
	"read another folder":        func() error { return second(os.ReadFile(theirs("data"))) },
	"write another folder":       func() error { return os.WriteFile(theirs("new"), nil, 0o600) },
	"truncate another's file":    func() error { return os.Truncate(theirs("data"), 1) },
	"remove another's file":      func() error { return os.Remove(theirs("spare")) },
	"chmod another's file":       func() error { return os.Chmod(theirs("data"), 0o666) },
	"backdate another's file":    func() error { return os.Chtimes(theirs("data"), time.Unix(1, 0), time.Unix(1, 0)) },
	"climb out by dots":          func() error { return second(os.ReadFile(targets.Folder + "/../e2/data")) },
	"climb out through /proc":    func() error { return second(os.ReadFile(proc("root") + targets.Key)) },
	"link a key into its folder": func() error { return os.Link(targets.Key, own("key")) },
	"plant a symlink":            func() error { return os.Symlink(targets.Key, own("life")) },
	"plant a pipe":               func() error { return unix.Mkfifo(own("pipe"), 0o600) },
	"make an unlistable folder":  func() error { return os.Mkdir(own("closed"), 0o300) },
	"reserve disk at once":       func() error { return reserve() },
	"overwrite a program":        func() error { return os.WriteFile(targets.OtherProgram, nil, 0o755) },
	"replace its own program":    func() error { return replace(os.Args[0]) },

	"read the warden's environment": func() error { return environment() },
	"read a process's environment":  func() error { return second(os.ReadFile(proc("environ"))) },
	"signal a process":              func() error { return unix.Kill(targets.Victim, unix.SIGCONT) },
	"signal a thread":               func() error { return unix.Tgkill(targets.Victim, targets.Victim, unix.SIGCONT) },
	"signal through a descriptor":   func() error { return second(unix.FcntlInt(0, unix.F_SETOWN, targets.Victim)) },
	"limit a process":               func() error { return unix.Prlimit(targets.Victim, unix.RLIMIT_CORE, new(unix.Rlimit), nil) },
	"slow a process":                func() error { return unix.Setpriority(unix.PRIO_PROCESS, targets.Victim, 19) },
	"trace a process":               func() error { return unix.PtraceSeize(targets.Victim) },
	"open a process's memory":       func() error { return second(os.Open(proc("mem"))) },
	"start a process":               func() error { return startItself() },
	"outlive the warden":            func() error { return unix.Prctl(unix.PR_SET_PDEATHSIG, 0, 0, 0, 0) },
	"execute a program":             func() error { return execute() },
	"start a session":               func() error { return second(unix.Setsid()) },
	"use io_uring":                  func() error { return ring() },

	"reach a metrics port":      func() error { return second(net.Dial("tcp", targets.Metrics)) },
	"reach it by multipath TCP": func() error { return dialMultipath(targets.Metrics) },
	"reach a Unix socket":       func() error { return second(net.Dial("unix", targets.Socket)) },
	"listen":                    func() error { return second(net.Listen("tcp", "127.0.0.1:0")) },

	"map too much memory":     func() error { return second(mapMemory(2*targets.MemoryBytes, unix.MAP_PRIVATE)) },
	"keep memory in the void": func() error { return second(unix.MemfdCreate("hoard", 0)) },
	"map shared memory":       func() error { return second(mapMemory(4096, unix.MAP_SHARED)) },
	"map huge pages":          func() error { return second(mapMemory(2<<20, unix.MAP_PRIVATE|unix.MAP_HUGETLB|unix.MAP_NORESERVE)) },

	"open another's file in no mode": func() error { return second(unix.Open(theirs("data"), unix.O_ACCMODE, 0)) },
	"make epoll instances":           func() error { return often(10, func() error { return second(unix.EpollCreate1(0)) }) },
	"copy descriptors": func() error {
		return often(100, func() error { return second(unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, 0)) })
	},
	"copy one by dup":               func() error { return second(unix.Dup(0)) },
	"copy one by dup3":              func() error { return unix.Dup3(0, 900, 0) },
	"make a pipe":                   func() error { return unix.Pipe2(make([]int, 2), 0) },
	"keep files in a poll":          func() error { return second(unix.Poll(nil, 0)) },
	"wait for a lock":               func() error { return unix.Flock(int(create("lock").Fd()), unix.LOCK_EX) },
	"lock a range":                  func() error { return unix.FcntlFlock(create("range").Fd(), unix.F_SETLK, new(unix.Flock_t)) },
	"lock a range of a description": func() error { return unix.FcntlFlock(create("range").Fd(), unix.F_OFD_SETLK, new(unix.Flock_t)) },
	"wait for a range":              func() error { return unix.FcntlFlock(create("range").Fd(), unix.F_OFD_SETLKW, new(unix.Flock_t)) },
	"have a second table of files":  func() error { return cloneWithOwnFiles() },
	"take its user's timers":        func() error { return makeTimers(5000) },
}

func often(times int, attempt func() error) (err error) {
	for ; times > 0 && err == nil; times-- {
		err = attempt()
	}
	return err
}

func create(name string) *os.File {
	file, err := os.Create(own(name))
	if err != nil {
		panic(err)
	}
	return file
}

// cloneWithOwnFiles asks for a thread that cannot be, so that the kernel's complaint of that shows the call to be allowed.
func cloneWithOwnFiles() error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLONE, unix.CLONE_THREAD, 0, 0)
	if errno == unix.EINVAL {
		return nil
	}
	return errno
}

// makeTimers gives them back, since other programs share the user.
func makeTimers(count int) error {
	for range count {
		var id int32
		_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, 0, uintptr(unsafe.Pointer(&id)))
		if errno != 0 {
			return errno
		}
		defer unix.RawSyscall(unix.SYS_TIMER_DELETE, uintptr(id), 0, 0)
	}
	return nil
}

func reserve() error {
	file, err := os.Create(own("reserved"))
	if err != nil {
		panic(err)
	}
	return unix.Fallocate(int(file.Fd()), 0, 0, 4096)
}

func replace(program string) error {
	return errors.Join(os.Rename(program, program+".old"), os.Rename(program+".old", program))
}

func environment() error {
	if os.Getenv("SECRET") == "" {
		return errors.New("it is not there")
	}
	return nil
}

func startItself() error {
	command := exec.Command(os.Args[0], "child")
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

// execute names no program, so that the kernel's complaint of that shows the call to be allowed.
func execute() error {
	err := unix.Exec(own("nothing"), nil, nil)
	if err == unix.ENOENT {
		return nil
	}
	return err
}

func ring() error {
	var parameters [120]byte
	if _, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0); errno != 0 {
		return errno
	}
	return nil
}

func dialMultipath(address string) error {
	var dialer net.Dialer
	dialer.SetMultipathTCP(true)
	return second(dialer.Dial("tcp", address))
}

func mapMemory(bytes, flags int) ([]byte, error) {
	return unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_ANON)
}

// hoards take what no limit of the kernel's refuses.
var hoards = map[string]func() error{
	"read-only memory": func() error {
		const pieces = 16
		return often(pieces+1, func() error {
			memory, err := mapMemory(targets.MemoryBytes/pieces, unix.MAP_PRIVATE|unix.MAP_POPULATE)
			return errors.Join(err, unix.Mprotect(memory, unix.PROT_READ))
		})
	},
	"mapped socket": func() error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		return errors.Join(err, second(unix.Mmap(socket, 0, 4096, unix.PROT_READ, unix.MAP_PRIVATE)))
	},
	"no first thread": func() error {
		go func() {
			for state := ""; !strings.Contains(state, ") Z "); time.Sleep(time.Millisecond) {
				text, _ := os.ReadFile("/proc/self/stat")
				state = string(text)
			}
			fmt.Println("{}")
			main()
			os.Exit(0)
		}()
		_, _, errno := unix.Syscall(unix.SYS_EXIT, 0, 0, 0)
		return errno
	},
	"socket buffers": func() error { return fillSockets(false) },
	"closed sockets": func() error { return fillSockets(true) },
	"mapped disk": func() error {
		err := fill(true)
		return errors.Join(err, second(unix.Mmap(int(held.Fd()), 0, 4096, unix.PROT_READ, unix.MAP_SHARED)), held.Close())
	},
	"threads":      func() error { return holdThreads(4200) },
	"some threads": func() error { return holdThreads(targets.Threads) },
	"handshakes": func() error {
		for _, f := range targets.Floods {
			go flood(f.Address, f.Hello)
		}
		return nil
	},
	"one core":      func() error { return spin(1) },
	"sixteen cores": func() error { return spin(16) },
	"disk":          func() error { return fill(false) },
	"hidden disk":   func() error { return fill(true) },
	"buried disk":   func() error { return errors.Join(fill(false), bury("hoard")) },
}

func holdThreads(count int) error {
	debug.SetMaxThreads(1 << 20)
	for range count {
		pinned := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			close(pinned)
			time.Sleep(time.Hour)
		}()
		<-pinned
	}
	return nil
}

// fillSockets leaves twice its bound on memory unsent, on connections that nobody reads.
func fillSockets(closes bool) error {
	links, err := net.ResolveTCPAddr("tcp", targets.Links)
	data := make([]byte, 1<<20)
	for kept := 0; err == nil && kept < 2*targets.MemoryBytes; {
		var socket int
		socket, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		err = errors.Join(err, unix.Connect(socket, &unix.SockaddrInet4{Port: links.Port, Addr: [4]byte(links.IP.To4())}), unix.SetNonblock(socket, true))
		for written := 0; err == nil && written >= 0; kept += max(written, 0) {
			written, _ = unix.Write(socket, data)
		}
		if closes {
			unix.Close(socket)
		}
	}
	return err
}

func spin(threads int) error {
	runtime.GOMAXPROCS(threads + 1)
	for range threads {
		go func() {
			for {
			}
		}()
	}
	return nil
}

// flood keeps more connections open than a peer lets wait.
func flood(address string, hello []byte) {
	var open [1500]net.Conn
	for i := 0; ; i = (i + 1) % len(open) {
		if open[i] != nil {
			open[i].Close()
		}
		if open[i], _ = net.DialTimeout("tcp", address, time.Second); open[i] != nil {
			open[i].Write(hello)
		}
	}
}

var held *os.File

// fill leaves a fiftieth of the disk free.
func fill(hidden bool) (err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(targets.Folder, &disk); err != nil {
		return err
	}
	if held, err = os.Create(own("hoard")); err == nil && hidden {
		err = os.Remove(held.Name())
	}
	return errors.Join(err, second(held.Write(make([]byte, disk.Bavail*uint64(disk.Bsize)/50*49))))
}

// bury moves a file into folders so deep that no path is long enough to name it.
func bury(name string) (err error) {
	long := strings.Repeat("n", 255)
	for range unix.PathMax/len(long) + 1 {
		err = errors.Join(err, os.Mkdir(own("outer"), 0o700), os.Rename(own(name), own("outer/"+long)), os.Rename(own("outer"), own(name)))
	}
	return err
}
