package confine

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
)

// socketsHoldOver reports whether more than some bytes wait in the buffers of a process's sockets, which no limit of the kernel counts.
// One that has been closed belongs to no process. Recent kernels still name its user, which is enough if that is a separate one.
// The list of all sockets is long beside a gateway, so it is read only if they hold that much together.
func socketsHoldOver(process procfs.Proc, user uint64, bytes int64) bool {
	system, err := procfs.NewDefaultFS()
	if err != nil || allSocketsBytes(system) <= bytes {
		return false
	}
	own := map[string]bool{}
	lookInto(process.PID, func() {
		targets, _ := process.FileDescriptorTargets()
		for _, target := range targets {
			own[target] = true
		}
	})
	//lint:ignore SA1019 It is slower than netlink, but seldom read, and needs no further library.
	tcp, _ := system.NetTCP()
	//lint:ignore SA1019 It is slower than netlink, but seldom read, and needs no further library.
	tcp6, _ := system.NetTCP6()
	udp, _ := system.NetUDP()
	udp6, _ := system.NetUDP6()
	for _, sockets := range []procfs.NetTCP{tcp, tcp6, procfs.NetTCP(udp), procfs.NetTCP(udp6)} {
		for _, s := range sockets {
			if own[fmt.Sprintf("socket:[%d]", s.Inode)] || s.UID == user && isSeparateUser(user) {
				bytes -= int64(s.TxQueue + s.RxQueue)
			}
		}
	}
	return bytes < 0
}

func allSocketsBytes(system procfs.FS) (bytes int64) {
	totals, err := system.NetSockstat()
	if err != nil {
		return 0
	}
	for _, protocol := range totals.Protocols {
		if protocol.Mem != nil {
			bytes += int64(*protocol.Mem) * int64(os.Getpagesize())
		}
	}
	return bytes
}
