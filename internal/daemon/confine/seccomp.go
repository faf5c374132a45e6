package confine

import (
	"os"
	"slices"
	"strings"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/osdisk"
)

// allowedCalls are what the Go runtime, the C library's loader, the host and a
// storage engine use. Absent above all are the calls that Landlock does not
// govern, such as chmod, chown, utimes and setxattr, and those that would hold
// memory outside the process, such as memfd_create and shmget. So are dup, which
// would get round a ration, pipe, which Linux bounds by user, and poll, which keeps closed files alive.
const allowedCalls = `
	read write readv writev pread64 pwrite64 preadv preadv2 pwritev lseek close fcntl ioctl
	open openat stat lstat fstat newfstatat fstatat statx statfs fstatfs access faccessat faccessat2
	getcwd getdents64 readlink readlinkat mkdir mkdirat rmdir unlink unlinkat
	rename renameat renameat2 link linkat truncate ftruncate
	fsync fdatasync sync_file_range fadvise64 readahead copy_file_range
	brk mmap munmap mremap mprotect madvise mincore msync
	socket connect accept4 shutdown getsockname getpeername getsockopt setsockopt
	epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2 eventfd2
	clone execve exit exit_group futex sched_yield sched_getaffinity getcpu membarrier
	arch_prctl prctl set_tid_address set_robust_list rseq restart_syscall
	rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack kill tgkill
	nanosleep clock_nanosleep clock_gettime clock_getres gettimeofday
	setitimer timer_create timer_settime timer_delete timerfd_create timerfd_settime
	getpid gettid getuid geteuid getgid getegid getrlimit prlimit64 getrusage getrandom uname sysinfo`

// A refusal is a call with arguments that make it dangerous: those that meet
// every condition of any one case.
type refusal struct {
	call  string
	cases []seccomp.ArgumentConditions
}

func refusals(self uint64, key execKey) []refusal {
	type cases = []seccomp.ArgumentConditions
	// A folder that its owner cannot list could not be measured or wiped.
	closedFolder := func(mode uint32) cases { return cases{lacks(mode, 0o400), lacks(mode, 0o200), lacks(mode, 0o100)} }
	// Landlock lets any file be opened so, which is enough to lock it or to drop it from memory.
	neitherReadNorWrite := func(flags uint32) cases { return cases{{has(flags, unix.O_WRONLY), has(flags, unix.O_RDWR)}} }
	return []refusal{
		// A thread with descriptors of its own would have the whole limit again, unseen.
		{"clone", cases{lacks(0, unix.CLONE_THREAD), lacks(0, unix.CLONE_FILES)}},
		{"execve", cases{noneOf(3, key[0]), noneOf(4, key[1])}},
		{"kill", cases{noneOf(0, self)}},
		{"tgkill", cases{noneOf(0, self)}},
		{"prlimit64", cases{noneOf(0, 0)}},
		{"prctl", cases{noneOf(0, unix.PR_SET_VMA, unix.PR_SET_NAME)}},
		// Of those left out, F_SETOWN has the kernel send signals, and locks take its memory without limit.
		{"fcntl", cases{noneOf(1, unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD_CLOEXEC)}},
		// No limit counts these, and the warden sees only the pages that are mapped at the moment.
		{"mmap", cases{{has(3, unix.MAP_SHARED), has(3, unix.MAP_ANONYMOUS)}, {has(3, unix.MAP_HUGETLB)}}},
		{"open", neitherReadNorWrite(1)},
		{"openat", neitherReadNorWrite(2)},
		// The host asks which blocks of its store a failed sync has left unwritten.
		{"ioctl", cases{noneOf(1, osdisk.Fiemap)}},
		// Landlock's rules on ports do not cover other protocols, such as multipath TCP.
		{"socket", cases{noneOf(0, unix.AF_INET, unix.AF_INET6), noneOf(2, 0, unix.IPPROTO_TCP), {has(1, unix.SOCK_RDM)}}},
		{"mkdir", closedFolder(1)},
		{"mkdirat", closedFolder(2)},
	}
}

func noneOf(argument uint32, values ...uint64) (conditions seccomp.ArgumentConditions) {
	for _, value := range values {
		conditions = append(conditions, seccomp.Condition{Argument: argument, Operation: seccomp.NotEqual, Value: value})
	}
	return conditions
}

func lacks(argument uint32, bit uint64) seccomp.ArgumentConditions {
	return seccomp.ArgumentConditions{{Argument: argument, Operation: seccomp.BitsNotSet, Value: bit}}
}

func has(argument uint32, bit uint64) seccomp.Condition {
	return seccomp.Condition{Argument: argument, Operation: seccomp.BitsSet, Value: bit}
}

// filterCalls costs the hot path little: the kernel remembers the calls that
// are allowed whatever their arguments, and runs no filter for them.
func filterCalls(key execKey) error {
	machine, err := arch.GetInfo("")
	if err != nil {
		return lack{err}
	}
	unknown := func(name string) bool { _, known := machine.SyscallNames[name]; return !known }
	// Each refusal is a filter of its own. Within one, the library would go on to
	// compare an argument that met no condition with the next call's number.
	for _, r := range refusals(uint64(os.Getpid()), key) {
		if unknown(r.call) {
			continue
		}
		group := seccomp.SyscallGroup{Action: seccomp.ActionErrno}
		for _, conditions := range r.cases {
			group.NamesWithCondtions = append(group.NamesWithCondtions, seccomp.NameWithConditions{Name: r.call, Conditions: conditions})
		}
		if err := load(seccomp.ActionAllow, group); err != nil {
			return err
		}
	}
	return load(seccomp.ActionErrno,
		seccomp.SyscallGroup{Action: seccomp.ActionAllow, Names: slices.DeleteFunc(strings.Fields(allowedCalls), unknown)},
		// Callers do without these two if they seem not to exist. The arguments of
		// clone3 cannot be filtered, and fallocate fills a disk in an instant.
		seccomp.SyscallGroup{Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS), Names: []string{"clone3"}},
		seccomp.SyscallGroup{Action: seccomp.ActionErrno | seccomp.Action(unix.EOPNOTSUPP), Names: []string{"fallocate"}})
}

func load(otherwise seccomp.Action, groups ...seccomp.SyscallGroup) error {
	return lackIfRefused(seccomp.LoadFilter(seccomp.Filter{Policy: seccomp.Policy{DefaultAction: otherwise, Syscalls: groups}}))
}
