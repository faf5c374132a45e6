package cluster

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Shape is the nodes of a cluster. The counts are for each cell.
type Shape struct {
	Cells    int `toml:"cells"`
	Gateways int `toml:"gateways"`
	Standbys int `toml:"standbys"`
	// Variants are dealt to the executors in turn.
	Variants []string `toml:"variants"`
}

// maxOfAKind makes a mistyped count an error, before it exhausts the memory.
const maxOfAKind = 256

// Local lays a cluster out on one machine. It still needs its cells' settings,
// and ChoosePorts.
func Local(shape Shape) (*Layout, error) {
	return unplaced(shape, func(int) int { return minMonitors })
}

// unplaced makes a layout of one machine, with so many monitors in each cell, by its index.
func unplaced(shape Shape, monitorsOf func(cell int) int) (*Layout, error) {
	if len(shape.Variants) == 0 {
		return nil, errors.New("a cell needs variants")
	}
	if shape.Cells > meta.MaxCells || max(shape.Gateways, shape.Standbys) > maxOfAKind {
		return nil, fmt.Errorf("a cluster has at most %d cells, each with at most %d gateways and as many standbys", meta.MaxCells, maxOfAKind)
	}
	machine := Machine{Name: "local", Warden: "w1"}
	l := &Layout{Version: Versions.Oldest, Secret: cryptorand.Text(), Machines: []Machine{machine}}
	for i := range shape.Cells {
		c := Cell{Name: cellName(i)}
		add := func(kind node.Kind, index int, variant string) {
			c.Nodes = append(c.Nodes, Node{ID: fmt.Sprintf("%c%d", kind[0], index+1), Kind: kind, Variant: variant, Machine: machine.Name})
		}
		for i := range monitorsOf(i) {
			add(node.Monitor, i, "")
		}
		for i := range shape.Gateways {
			add(node.Gateway, i, "")
		}
		for i := range wire.SeatCount + shape.Standbys {
			add(node.Executor, i, shape.Variants[i%len(shape.Variants)])
		}
		l.Cells = append(l.Cells, c)
	}
	return l, nil
}

func cellName(index int) string { return fmt.Sprint("cell-", index) }

// Grow adds cells like the first to a local layout, until it has so many. It
// then needs ChoosePorts.
func (l *Layout) Grow(cells int) {
	for len(l.Cells) < cells {
		c := l.Cells[0]
		c.Name, c.Nodes, c.Imported = cellName(len(l.Cells)), slices.Clone(c.Nodes), false
		c.FirstLeaseMillis = 0
		for i := range c.Nodes {
			c.Nodes[i].Links, c.Nodes[i].Clients, c.Nodes[i].Metrics = "", "", ""
		}
		l.Cells = append(l.Cells, c)
	}
}

// Ports are drawn from below the range that Linux usually gives to outgoing connections.
const (
	firstPort = 10000
	lastPort  = 32767
)

var outgoingPortsFile = "/proc/sys/net/ipv4/ip_local_port_range"

// shuffledPorts puts last those that this kernel does give to outgoing
// connections, since one of these may take a node's port while it restarts.
func shuffledPorts() []int {
	var firstOutgoing, lastOutgoing int
	text, _ := os.ReadFile(outgoingPortsFile)
	_, _ = fmt.Sscan(string(text), &firstOutgoing, &lastOutgoing) // if it is unknown, the range stays empty
	var safe, risky []int
	for _, offset := range rand.Perm(lastPort - firstPort + 1) {
		port := firstPort + offset
		if firstOutgoing <= port && port <= lastOutgoing {
			risky = append(risky, port)
		} else {
			safe = append(safe, port)
		}
	}
	return append(safe, risky...)
}

// ChoosePorts gives a free loopback port to every address that is missing or
// taken. The others keep theirs, which clients may have noted.
func (l *Layout) ChoosePorts() error {
	var held []net.Listener
	defer func() {
		for _, listener := range held {
			listener.Close()
		}
	}()
	hold := func(address string) bool {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			held = append(held, listener)
		}
		return err == nil
	}
	var wanting []*string
	for _, address := range l.listeners() {
		if *address == "" || !hold(*address) {
			wanting = append(wanting, address)
		} else {
			claim(*address)
		}
	}
	for _, port := range shuffledPorts() {
		if address := fmt.Sprintf("127.0.0.1:%d", port); len(wanting) > 0 && claim(address) && hold(address) {
			*wanting[0], wanting = address, wanting[1:]
		}
	}
	if len(wanting) > 0 {
		return errors.New("too few loopback ports are free")
	}
	return nil
}

// claim reports whether no cluster on this machine has chosen an address, and
// marks it as chosen until this process ends. A node listens only while it runs,
// so its port looks free before it starts and whenever it is down.
func claim(address string) bool {
	mark, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return true // a cluster that cannot claim its ports may still use them
	}
	if err = unix.Bind(mark, &unix.SockaddrUnix{Name: "@ledgerline/" + address}); err != nil {
		unix.Close(mark)
	}
	return err != unix.EADDRINUSE
}

func (l *Layout) listeners() (addresses []*string) {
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
