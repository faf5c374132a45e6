package cluster

import (
	"encoding/json"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// Lineage is a cell's place in the chain of its layouts, as in wire.CellLayout. It is zero if the file has none.
type Lineage struct {
	Serial, Base uint64
	Ancestors    [][]byte `json:",omitempty"`
	Signature    []byte
}

// Of returns the part of the layout that one cell commits.
func (l *Layout) Of(c *Cell) *wire.CellLayout {
	part := &wire.CellLayout{Cell: c.Name, Serial: c.Lineage.Serial, Base: c.Lineage.Base, Ancestors: c.Lineage.Ancestors, Signature: c.Lineage.Signature}
	if part.Serial == 0 {
		part.Serial = l.Serial + 1
		part.Base = l.Serial
	}
	for _, n := range c.Nodes {
		part.Nodes = append(part.Nodes, &wire.CellLayout_Node{
			Id: n.ID, Kind: string(n.Kind), Variant: n.Variant, Machine: n.Machine, Moves: n.Moves, Links: n.Links, Clients: n.Clients, Metrics: n.Metrics,
		})
	}
	return part
}

// Set is the inverse of Of.
func (c *Cell) Set(part *wire.CellLayout) {
	c.Lineage = Lineage{Serial: part.Serial, Base: part.Base, Ancestors: part.Ancestors, Signature: part.Signature}
	c.Nodes = nil
	for _, n := range part.Nodes {
		c.Nodes = append(c.Nodes, Node{
			ID: n.Id, Kind: node.Kind(n.Kind), Variant: n.Variant, Machine: n.Machine, Moves: n.Moves, Links: n.Links, Clients: n.Clients, Metrics: n.Metrics,
		})
	}
}

// Clone returns a copy whose machines, cells and nodes may be changed.
func (l *Layout) Clone() *Layout {
	clone := *l
	clone.Machines = slices.Clone(l.Machines)
	clone.Cells = slices.Clone(l.Cells)
	for i := range clone.Cells {
		clone.Cells[i].Nodes = slices.Clone(l.Cells[i].Nodes)
	}
	return &clone
}

// Sign signs each cell's part, and then the whole.
func (l *Layout) Sign(authority *pki.Authority) {
	for i, m := range l.Machines {
		l.Machines[i].Host = l.HostOf(m)
	}
	for i := range l.Cells {
		part := l.Of(&l.Cells[i])
		part.Signature = authority.Sign(part.Signed())
		l.Cells[i].Set(part)
	}
	l.Signature = authority.Sign(l.signed())
}

// IsSigned reports whether one of the cluster's authorities, past or present, signed the layout as it is.
func (l *Layout) IsSigned(trust pki.Trust) bool {
	return pki.AuthorityKey(trust.Ever()).Verify(l.signed(), l.Signature)
}

func (l *Layout) signed() []byte {
	unsigned := *l
	unsigned.Signature = []byte{} // not nil, so that the appendix is covered
	return append([]byte("ledgerline layout\n"), unsigned.Text()...)
}

// appendixMark begins the last line of a signed layout's file. To TOML that is a comment.
const appendixMark = "\n# signed: "

// appendix is what that line holds, by the order of the machines and the cells.
type appendix struct {
	Hosts     []string
	Awaited   []bool
	Lineages  []Lineage
	Signature []byte
}

func (l *Layout) appendix() string {
	if l.Signature == nil {
		return ""
	}
	a := appendix{Signature: l.Signature}
	for _, m := range l.Machines {
		a.Hosts = append(a.Hosts, m.Host)
		a.Awaited = append(a.Awaited, m.Awaited)
	}
	for _, c := range l.Cells {
		a.Lineages = append(a.Lineages, c.Lineage)
	}
	text, _ := json.Marshal(a) // it holds nothing that could fail
	return appendixMark + string(text) + "\n"
}

func (l *Layout) readAppendix(text string) error {
	_, line, found := strings.Cut(text, appendixMark)
	if !found {
		return nil
	}
	var a appendix
	err := json.NewDecoder(strings.NewReader(line)).Decode(&a)
	if err != nil || len(a.Hosts) != len(l.Machines) || len(a.Awaited) != len(l.Machines) || len(a.Lineages) != len(l.Cells) {
		return errors.New(`its line "# signed:" is damaged, or does not match the rest: copy the file again`)
	}
	l.Signature = a.Signature
	for i := range l.Machines {
		l.Machines[i].Host = a.Hosts[i]
		l.Machines[i].Awaited = a.Awaited[i]
	}
	for i := range l.Cells {
		l.Cells[i].Lineage = a.Lineages[i]
	}
	return nil
}

// HostOf returns "" for a machine with no nodes in a layout that is not signed.
func (l *Layout) HostOf(m Machine) string {
	nodes := l.NodesOn(m.Name)
	if len(nodes) == 0 {
		return m.Host
	}
	return nodes[0].Host()
}

// Host returns where the node is reached.
func (n *Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Links)
	return host
}

// WardenPortOffset puts a warden's port just above those that executors may reach.
const WardenPortOffset = maxNodesPerMachine * PortsPerNode

// WardenAddress returns where a machine's warden listens for `deploy`, or "" if it does not.
func (l *Layout) WardenAddress(m Machine) string {
	host := l.HostOf(m)
	if host == "" || l.FirstPort == 0 {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(l.FirstPort+WardenPortOffset))
}
