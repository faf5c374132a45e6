package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
)

// ErrPortTaken says that a gateway cannot have the address that its clients know.
var ErrPortTaken = errors.New("a gateway's port is taken")

// Ports are drawn from below the range that Linux usually gives to outgoing connections.
const (
	firstPort = 10000
	lastPort  = 32767
)

var outgoingPortsFile = "/proc/sys/net/ipv4/ip_local_port_range"

// shuffledPorts puts last those that this kernel does give to outgoing connections, since one
// of these may take a node's port while it restarts. Before them come those that a gateway has had,
// whose cluster may only be stopped: the longest ago first.
func shuffledPorts() []int {
	var firstOutgoing, lastOutgoing int
	text, _ := os.ReadFile(outgoingPortsFile)
	_, _ = fmt.Sscan(string(text), &firstOutgoing, &lastOutgoing) // if it is unknown, the range stays empty
	notedAt := notedPorts()
	var safe, noted, risky []int
	for _, offset := range rand.Perm(lastPort - firstPort + 1) {
		port := firstPort + offset
		switch {
		case firstOutgoing <= port && port <= lastOutgoing:
			risky = append(risky, port)
		case !notedAt[port].IsZero():
			noted = append(noted, port)
		default:
			safe = append(safe, port)
		}
	}
	slices.SortFunc(noted, func(a, b int) int { return notedAt[a].Compare(notedAt[b]) })
	return slices.Concat(safe, noted, risky)
}

// ChoosePorts gives a free loopback port to every address that is missing, and to those between
// nodes that are taken. Clients have noted the gateways' addresses, so if one of those is taken,
// it changes nothing and fails with ErrPortTaken.
func ChoosePorts(l *cluster.Layout) error {
	var held []net.Listener
	defer func() {
		for _, listener := range held {
			listener.Close()
		}
	}()
	hold := func(address string) error {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			held = append(held, listener)
		}
		return err
	}
	var wanting []*string
	for _, address := range listeners(l) {
		if *address == "" {
			wanting = append(wanting, address)
			continue
		}
		err := reclaim(*address)
		if err == nil {
			err = hold(*address)
		}
		if err != nil && slices.Contains(gatewaysOf(l), *address) {
			return fmt.Errorf("%w: %w", ErrPortTaken, err)
		}
		if err != nil {
			wanting = append(wanting, address)
		}
	}
	for _, port := range shuffledPorts() {
		if address := fmt.Sprintf("127.0.0.1:%d", port); len(wanting) > 0 && claim(address) && hold(address) == nil {
			*wanting[0], wanting = address, wanting[1:]
		}
	}
	if len(wanting) > 0 {
		return errors.New("too few loopback ports are free")
	}
	notePorts(gatewaysOf(l))
	return nil
}

// ChoosePort returns a loopback port for something that is no node: the former one if that is free, and otherwise any.
// A former port of 0 is none. The layout's must have been chosen first.
func ChoosePort(former int) (int, error) {
	ports := shuffledPorts()
	if former > 0 {
		ports = slices.Insert(ports, 0, former)
	}
	for _, port := range ports {
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if !claim(address) {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err == nil {
			notePorts([]string{address})
			return port, listener.Close()
		}
	}
	return 0, errors.New("no loopback port is free")
}

// claimed has the addresses that this process has claimed.
var claimed sync.Map

// claim reports whether no cluster on this machine has chosen an address, and
// marks it as chosen until this process ends. A node listens only while it runs,
// so its port looks free before it starts and whenever it is down.
func claim(address string) bool {
	mark, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return true // a cluster that cannot claim its ports may still use them
	}
	err = unix.Bind(mark, &unix.SockaddrUnix{Name: "@ledgerline/" + address})
	if err != nil {
		unix.Close(mark)
		return err != unix.EADDRINUSE
	}
	claimed.Store(address, true)
	return true
}

// reclaim is claim for an address that the layout has already.
func reclaim(address string) error {
	_, own := claimed.Load(address)
	if own || claim(address) {
		return nil
	}
	return fmt.Errorf("another running cluster has %s", address)
}

// portNotes holds an empty file for each port that a gateway of this user's has had. Unlike a claim, that
// outlasts its process. It is no temporary folder of the caller's choice, since all clusters must share it.
var portNotes = fmt.Sprint("/tmp/ledgerline-ports-", os.Geteuid())

// ownsPortNotes keeps another user from leading the notes elsewhere.
func ownsPortNotes() bool {
	_ = os.Mkdir(portNotes, 0o700) // it usually exists
	info, err := os.Lstat(portNotes)
	return err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// notePorts ignores errors, since the notes only make a collision unlikely.
func notePorts(addresses []string) {
	if !ownsPortNotes() {
		return
	}
	for _, address := range addresses {
		_ = os.WriteFile(filepath.Join(portNotes, strconv.Itoa(cluster.PortOf(address))), nil, 0o600)
	}
}

// notedPorts returns when each port was last noted.
func notedPorts() map[int]time.Time {
	if !ownsPortNotes() {
		return nil
	}
	notedAt := map[int]time.Time{}
	notes, _ := os.ReadDir(portNotes)
	for _, note := range notes {
		port, _ := strconv.Atoi(note.Name())
		info, err := note.Info()
		if err == nil {
			notedAt[port] = info.ModTime()
		}
	}
	return notedAt
}

func gatewaysOf(l *cluster.Layout) (addresses []string) {
	for _, c := range l.Cells {
		addresses = append(addresses, c.Gateways()...)
	}
	return addresses
}

func listeners(l *cluster.Layout) (addresses []*string) {
	for _, c := range l.Cells {
		for i := range c.Nodes {
			n := &c.Nodes[i]
			if addresses = append(addresses, &n.Links, &n.Metrics); n.Kind == node.Gateway {
				addresses = append(addresses, &n.Clients)
			}
		}
	}
	return addresses
}
