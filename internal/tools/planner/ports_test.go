package planner

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
)

func twoCells(t *testing.T) *cluster.Layout {
	l, err := Local(Shape{Cells: 2, Gateways: 3, Standbys: 6, Variants: []string{"lsm", "btree", "isam"}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range l.Cells {
		l.Cells[i].RatedLoad, l.Cells[i].ExecutorMemory, l.Cells[i].RotateEvery = 8000, 2<<30, time.Hour
	}
	if err := ChoosePorts(l); err != nil {
		t.Fatal(err)
	}
	return l
}

func TestOnlyTakenPortsMove(t *testing.T) {
	l := twoCells(t)
	gateway := &l.Cells[1].Nodes[cluster.MinMonitors]
	before := *gateway
	squatter, err := net.Listen("tcp", gateway.Links)
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	if err := ChoosePorts(l); err != nil || gateway.Links == before.Links || gateway.Clients != before.Clients {
		t.Errorf("%+v became %+v, %v", before, gateway, err)
	}
}

// Drawn blindly, so many ports would coincide some eight times.
func TestClustersThatHaveYetToStartShareNoPort(t *testing.T) {
	chosen := map[string]bool{}
	for range 10 {
		for _, address := range listeners(twoCells(t)) {
			if chosen[*address] {
				t.Errorf("%s was chosen twice", *address)
			}
			chosen[*address] = true
		}
	}
}

// Some kernels are set to draw those from 16384. One took the port of a node that was restarting, for good.
func TestNoNodeGetsAPortThatAnOutgoingConnectionMayTake(t *testing.T) {
	usual := outgoingPortsFile
	defer func() { outgoingPortsFile = usual }()
	outgoingPortsFile = filepath.Join(t.TempDir(), "range")
	setRange := func(text string) {
		err := os.WriteFile(outgoingPortsFile, []byte(text), 0o600)
		if err != nil {
			t.Fatal(err)
		}
	}
	setRange("16384\t32767\n")
	for _, address := range listeners(twoCells(t)) {
		if netip.MustParseAddrPort(*address).Port() >= 16384 {
			t.Fatalf("%s was chosen", *address)
		}
	}
	setRange("1024\t65535\n")
	twoCells(t) // with no safe port, any is better than none
}

func TestAGatewayKeepsItsPortThoughItIsTaken(t *testing.T) {
	l := twoCells(t)
	before := l.Directory()
	squatter, err := net.Listen("tcp", l.Cells[1].Gateways()[2])
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	err = ChoosePorts(l)
	if err == nil || !reflect.DeepEqual(l.Directory(), before) {
		t.Errorf("%q became %q, %v", before, l.Directory(), err)
	}
}

// A stopped cluster neither listens nor claims, so only the notes keep its ports for it.
func TestTheGatewaysPortsOfAStoppedClusterAreChosenLast(t *testing.T) {
	usualNotes, usualFile := portNotes, outgoingPortsFile
	defer func() { portNotes, outgoingPortsFile = usualNotes, usualFile }()
	stopped := gatewaysOf(twoCells(t))
	noted := notedPorts()
	for _, address := range stopped {
		if ownsPortNotes() && noted[cluster.PortOf(address)].IsZero() {
			t.Errorf("%s was not noted", address)
		}
	}
	portNotes, outgoingPortsFile = t.TempDir(), os.DevNull
	notePorts(stopped)
	order := shuffledPorts()
	for _, address := range stopped {
		if !slices.Contains(order[len(order)-len(stopped):], cluster.PortOf(address)) {
			t.Errorf("%s may be chosen while other ports are free", address)
		}
	}
}
