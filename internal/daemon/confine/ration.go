package confine

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux bounds epoll watches by user alone, and charges their memory to no process. There can be one for each
// epoll instance and each number that a file has had. An honest program makes one instance and copies two
// descriptors, as it starts. A filter cannot count, so it puts those two calls to the launcher's parent, which does.
const (
	maxEpolls = 4
	maxCopies = 64
	// maxQuestions ends the counting for a program that asks and withdraws without end.
	maxQuestions = 1000
)

// rationCalls has the kernel ask about each rationed call, and sends the means to answer through a socket.
func rationCalls(socket int) error {
	if socket == 0 {
		return lack{errors.New("the warden is older than the launcher")}
	}
	const (
		load, equal, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
		// These are offsets in the kernel's struct seccomp_data. Other filters refuse another architecture's calls.
		number, secondArgument = 0, 24
	)
	filter := []unix.SockFilter{
		{Code: load, K: number},
		{Code: equal, K: unix.SYS_EPOLL_CREATE1, Jt: 3},
		{Code: equal, K: unix.SYS_FCNTL, Jf: 3},
		{Code: load, K: secondArgument},
		{Code: equal, K: unix.F_DUPFD_CLOEXEC, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errno == unix.EBUSY {
		return lack{errors.New("a container's filter already asks about calls, and only one may")}
	}
	if errno != 0 {
		return lackIfRefused(os.NewSyscallError("seccomp", errno))
	}
	defer unix.Close(int(listener))
	return os.NewSyscallError("sendmsg", unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(listener)), nil, 0))
}

// startRationing returns the socket for a launcher's rationCalls, which the caller must close.
func startRationing() (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	go func() {
		listeners := receiveDescriptors(pair[0])
		unix.Close(pair[0])
		for _, listener := range listeners {
			ration(listener)
			unix.Close(listener)
		}
	}()
	return os.NewFile(uintptr(pair[1]), "rations"), nil
}

// receiveDescriptors returns none if the launcher has sent none.
func receiveDescriptors(socket int) []int {
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, size, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
		if err == unix.EINTR {
			continue
		}
		messages, _ := unix.ParseSocketControlMessage(control[:size])
		if err != nil || len(messages) == 0 {
			return nil
		}
		descriptors, _ := unix.ParseUnixRights(&messages[0])
		return descriptors
	}
}

// question and verdict are the kernel's struct seccomp_notif and struct seccomp_notif_resp.
type question struct {
	id   uint64
	_    [2]uint32
	call int32
	_    uint32
	_    [7]uint64
}

type verdict struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// ration allows calls until the program ends or exceeds a ration. Once the listener is closed, the kernel refuses them all.
func ration(listener int) {
	left := map[int32]int{unix.SYS_EPOLL_CREATE1: maxEpolls, unix.SYS_FCNTL: maxCopies}
	for range maxQuestions {
		if !awaitQuestion(listener) {
			return
		}
		var q question
		if control(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&q)) != 0 {
			continue // a signal has interrupted the caller, who will ask again
		}
		if left[q.call] == 0 {
			return
		}
		left[q.call]--
		// That fails only if the caller has been killed.
		control(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&verdict{id: q.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
	}
}

// awaitQuestion returns false once the program has ended.
func awaitQuestion(listener int) bool {
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, err := unix.Poll(events, -1)
		// The listener shows an error when a signal interrupts its wait for a lock.
		if err != unix.EINTR && events[0].Revents != unix.POLLERR {
			return events[0].Revents&unix.POLLIN != 0
		}
	}
}

func control(listener int, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
		if errno != unix.EINTR {
			return errno
		}
	}
}
