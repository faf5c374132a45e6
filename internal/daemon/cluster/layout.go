// Package cluster describes where everything runs: the machines, the cells,
// and each node's machine and addresses.
package cluster

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/release"
	"ledgerline/internal/input"
)

// Versions are those of the layout's file that this release reads. It writes the
// oldest, which the wardens that still run during an upgrade can read too.
var Versions = release.Range[uint32]{Oldest: 2, Newest: 2}

// firstSpecification is the version of every cluster that follows rules 1 to 3.
const firstSpecification = 1

// Layout is a whole cluster.
type Layout struct {
	Version uint32 `toml:"version"`
	// Serial rises with each layout of a cluster.
	Serial uint64 `toml:"serial,omitzero"`
	// FirstPort is where each machine's ports begin, or 0 if they were drawn at random.
	FirstPort int `toml:"first_port,omitzero"`
	// Secret is what the passes between nodes are derived from. No node is told it.
	Secret string `toml:"secret,omitempty"`
	// Backup is the SHA-256 of the file that the imported cells began from.
	Backup string `toml:"backup,omitempty"`
	// ImportedAt is when that was imported, in seconds since 1970. It decides how many numbers the cells skip.
	ImportedAt int64 `toml:"imported_at,omitzero"`
	// SeedsAreMigrated says that the import makes seeds of rules 6 or later. A release that might not refuses this field.
	SeedsAreMigrated bool      `toml:"seeds_are_migrated,omitempty"`
	Machines         []Machine `toml:"machines"`
	Cells            []Cell    `toml:"cells"`
	// Signature is the authority's, over all the rest. It is nil under `up`, and in a layout that was written before they were signed.
	Signature []byte `toml:"-"`
}

// Machine is where one warden runs.
type Machine struct {
	Name string `toml:"name"`
	Site string `toml:"site,omitempty"`
	// Warden is its warden's ID in every cell.
	Warden string `toml:"warden"`
	// Host is where it is reached while it has no nodes.
	Host string `toml:"-"`
	// Awaited says that it joined a running cluster, and that its warden has not been seen yet.
	Awaited bool `toml:"-"`
}

// Cell is one cell's settings and nodes. The order of its monitors fixes their Raft IDs.
type Cell struct {
	Name      string `toml:"name"`
	RatedLoad int    `toml:"rated_load"`
	// ExecutorMemory is 0 if each warden sizes its executors by its machine.
	ExecutorMemory input.Bytes   `toml:"executor_memory"`
	RotateEvery    time.Duration `toml:"rotate_every"`
	// Added is as in node.Cell. It never changes.
	Added bool `toml:"added,omitempty"`
	// Imported says that the cell began from a backup. It never changes.
	Imported bool `toml:"imported,omitempty"`
	// FirstLeaseMillis is as in node.Cell, and never changes either.
	FirstLeaseMillis uint64  `toml:"first_lease_time_ms,omitzero"`
	Nodes            []Node  `toml:"nodes"`
	Lineage          Lineage `toml:"-"`
}

// Node is a monitor, gateway or executor. Its addresses are "host:port".
type Node struct {
	ID      string    `toml:"id"`
	Kind    node.Kind `toml:"kind"`
	Variant string    `toml:"variant,omitempty"`
	Machine string    `toml:"machine"`
	// Moves is how often the node has changed machines, or its machine has changed hosts.
	Moves uint64 `toml:"moves,omitzero"`
	// Links is for other nodes, and Clients, which only gateways have, for clients.
	Links   string `toml:"links"`
	Clients string `toml:"clients,omitempty"`
	// Metrics is plain HTTP with no authentication, so it is on loopback.
	Metrics string `toml:"metrics"`
}

// Read reads and checks a layout.
func Read(path string) (*Layout, error) {
	var l *Layout
	text, err := input.ReadText(path)
	if err == nil {
		l, err = Parse(string(text))
	}
	if err != nil {
		return nil, fmt.Errorf("reading the layout %s: %w", path, err)
	}
	return l, nil
}

// Parse is Read for the text of a file.
func Parse(text string) (*Layout, error) {
	l := new(Layout)
	fields, err := toml.Decode(text, l)
	// A layout is rewritten only by a change, so it may still hold this former setting.
	unknown := slices.DeleteFunc(fields.Undecoded(), func(key toml.Key) bool { return key.String() == "cells.admit_after" })
	switch {
	case err != nil:
	case l.Version == firstSpecification:
		err = errors.New("the cluster follows the first specification, and " + node.ExportAndImport)
	case !Versions.Has(l.Version):
		err = fmt.Errorf("it has version %d, and this program reads version %v", l.Version, Versions)
	case len(unknown) > 0:
		err = fmt.Errorf("unknown field %s", unknown[0])
	default:
		err = cmp.Or(l.Check(), l.readAppendix(text))
	}
	if err != nil {
		return nil, err
	}
	return l, nil
}

// Write checks the layout and keeps it in a file, all or nothing.
func (l *Layout) Write(path string) error {
	if err := l.Check(); err != nil {
		return err
	}
	return pki.WritePrivate(path, l.Text())
}

// Text returns what the layout's file holds.
func (l *Layout) Text() []byte {
	text, err := toml.Marshal(l)
	if err != nil {
		panic(err) // only a field of a type that TOML lacks could cause that
	}
	return append(text, l.appendix()...)
}

// Cell returns nil if there is none of that name.
func (l *Layout) Cell(name string) *Cell {
	i := slices.IndexFunc(l.Cells, func(c Cell) bool { return c.Name == name })
	if i < 0 {
		return nil
	}
	return &l.Cells[i]
}

// Node returns nil if there is none with that ID.
func (c *Cell) Node(id string) *Node {
	i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.ID == id })
	if i < 0 {
		return nil
	}
	return &c.Nodes[i]
}

// Describe returns what the cell's nodes are told of it.
func (c *Cell) Describe() node.Cell {
	described := node.Cell{Name: c.Name, RatedLoad: c.RatedLoad, RotateEvery: c.RotateEvery, Imported: c.Imported}
	described.Added = c.Added
	described.FirstLeaseMillis = c.FirstLeaseMillis
	described.MonitorMachines = map[string]string{}
	described.MonitorMoves = map[string]uint64{}
	for _, n := range c.Nodes {
		switch n.Kind {
		case node.Monitor:
			described.Monitors = append(described.Monitors, n.ID)
			described.MonitorMachines[n.ID] = n.Machine
			described.MonitorMoves[n.ID] = n.Moves
		case node.Gateway:
			described.Gateways = append(described.Gateways, n.ID)
		case node.Executor:
			described.Executors = append(described.Executors, node.Member{ID: n.ID, Variant: n.Variant, Machine: n.Machine})
		}
	}
	return described
}

// Describe is Cell.Describe, with what a cell's nodes are told of the cluster's import.
func (l *Layout) Describe(c *Cell) node.Cell {
	described := c.Describe()
	described.ImportedAt = l.ImportedAt
	described.MayNeedMigration = c.Imported && !l.SeedsAreMigrated
	return described
}

// Addresses returns all who may hold a link in a cell, its nodes and the wardens, as one of them is told.
func (l *Layout) Addresses(c *Cell, self string) (addresses []link.Address) {
	for _, n := range c.Nodes {
		addresses = append(addresses, link.Address{ID: n.ID, Kind: n.Kind, HostPort: n.Links, Incarnation: n.Identity(c.Name).Incarnation})
	}
	for _, m := range l.Machines {
		addresses = append(addresses, link.Address{ID: m.Warden, Kind: node.Warden, HostPort: l.WardenAddress(m)})
	}
	for i := range addresses {
		addresses[i].Pass = l.pass(c.Name, self, addresses[i].ID)
	}
	return addresses
}

// passBytes fit, in hexadecimal, one label of a host's name.
const passBytes = 16

// pass is the same at both ends of a link.
func (l *Layout) pass(cell, a, b string) string {
	mac := hmac.New(sha256.New, []byte(l.Secret))
	fmt.Fprintln(mac, cell, min(a, b), max(a, b))
	return hex.EncodeToString(mac.Sum(nil)[:passBytes])
}

// Gateways returns the addresses at which the cell serves clients.
func (c *Cell) Gateways() (addresses []string) {
	for _, n := range c.Nodes {
		if n.Kind == node.Gateway {
			addresses = append(addresses, n.Clients)
		}
	}
	return addresses
}

// Directory returns what gateways tell their clients of the cells (api.CellsHeader).
func (l *Layout) Directory() (cells []string) {
	for _, c := range l.Cells {
		cells = append(cells, c.Name+" "+strings.Join(c.Gateways(), " "))
	}
	return cells
}

// Machine finds a machine by its name.
func (l *Layout) Machine(name string) (Machine, bool) {
	for _, m := range l.Machines {
		if m.Name == name {
			return m, true
		}
	}
	return Machine{}, false
}

// Identity is the node's first incarnation on its present machine.
func (n *Node) Identity(cell string) pki.Node {
	return pki.Node{Cell: cell, ID: n.ID, Kind: string(n.Kind), Variant: n.Variant, Incarnation: n.Moves*incarnation.Generation + 1}
}

// Identity is that of the machine's warden in a cell.
func (m Machine) Identity(cell string) pki.Node {
	return pki.Node{Cell: cell, ID: m.Warden, Kind: string(node.Warden), Incarnation: 1}
}

// Identities returns all for whom a machine makes keys.
func (l *Layout) Identities(m Machine) (identities []pki.Node) {
	for _, c := range l.Cells {
		identities = append(identities, m.Identity(c.Name))
		for _, n := range c.Nodes {
			if n.Machine == m.Name {
				identities = append(identities, n.Identity(c.Name))
			}
		}
	}
	return identities
}

// NodesOn returns a machine's nodes, in the order of their cells.
func (l *Layout) NodesOn(machine string) (nodes []*Node) {
	for _, c := range l.Cells {
		for i := range c.Nodes {
			if c.Nodes[i].Machine == machine {
				nodes = append(nodes, &c.Nodes[i])
			}
		}
	}
	return nodes
}
