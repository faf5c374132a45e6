package cluster

import (
	"net"
	"net/netip"
	"strconv"
)

// PortsPerNode is one each for links, metrics and clients.
const PortsPerNode = 3

// maxNodesPerMachine bounds the ports that LinkPorts foresees.
const maxNodesPerMachine = 128

// LinkPorts returns the ports at which a cell's nodes listen for links, and
// those at which they may after a move. None is one for metrics or clients.
func (l *Layout) LinkPorts(c *Cell) (ports []uint16) {
	for _, n := range c.Nodes {
		ports = append(ports, uint16(PortOf(n.Links)))
	}
	for i := 0; l.FirstPort != 0 && i < maxNodesPerMachine; i++ {
		ports = append(ports, uint16(l.FirstPort+i*PortsPerNode))
	}
	return ports
}

// Binding returns where to listen in order to be reached at an address. A
// machine may not know the name that others call it by, so that is every
// interface, unless the address is on loopback.
func Binding(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && !IsLoopback(host) {
		return ":" + port
	}
	return address
}

// IsLoopback reports whether a host is a loopback IP address. No name is.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback()
}

// PortOf returns the port of a "host:port", or 0 if it has none.
func PortOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}
