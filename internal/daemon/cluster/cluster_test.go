package cluster

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func twoCells(t *testing.T) *Layout {
	l, err := Local(Shape{Cells: 2, Gateways: 3, Standbys: 6, Variants: []string{"lsm", "btree", "isam"}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range l.Cells {
		l.Cells[i].RatedLoad, l.Cells[i].ExecutorMemory, l.Cells[i].RotateEvery = 8000, 2<<30, time.Hour
	}
	if err := l.ChoosePorts(); err != nil {
		t.Fatal(err)
	}
	return l
}

func TestALayoutSurvivesItsFile(t *testing.T) {
	path, written := filepath.Join(t.TempDir(), "cluster.toml"), twoCells(t)
	if err := written.Write(path); err != nil {
		t.Fatal(err)
	}
	if read, err := Read(path); err != nil || !reflect.DeepEqual(read, written) {
		t.Fatalf("read %+v, %v", read, err)
	}
	text, _ := os.ReadFile(path)
	for _, c := range []struct{ old, new, want string }{
		{"version = 2", "version = 3", "version 3"},
		{"version = 2", "version = 1", "`ledgerline export`"},
		{"rated_load", "rated_lode", "unknown field"},
		{`"e2"`, `"e1"`, "used twice"},
		{`"e2"`, `"w1"`, "used twice"},
		{`"e2"`, `"../e2"`, "not a name"},
		{`"isam"`, `"btree"`, "3 different variants"},
		{`machine = "local"`, `machine = "far"`, "unknown machine"},
		{`metrics = "127.0.0.1`, `metrics = "0.0.0.0`, "loopback"},
		{"2048 MiB", "2 MiB", "at least 64 MiB"},
	} {
		os.WriteFile(path, []byte(strings.ReplaceAll(string(text), c.old, c.new)), 0o600)
		if _, err := Read(path); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: expected %q, but got %v", c.new, c.want, err)
		}
	}
}

func TestOnlyTakenPortsMove(t *testing.T) {
	l := twoCells(t)
	gateway := &l.Cells[1].Nodes[minMonitors]
	before := *gateway
	squatter, err := net.Listen("tcp", gateway.Links)
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	if err := l.ChoosePorts(); err != nil || gateway.Links == before.Links || gateway.Clients != before.Clients {
		t.Errorf("%+v became %+v, %v", before, gateway, err)
	}
}

// Drawn blindly, so many ports would coincide some eight times.
func TestClustersThatHaveYetToStartShareNoPort(t *testing.T) {
	chosen := map[string]bool{}
	for range 10 {
		for _, address := range twoCells(t).listeners() {
			if chosen[*address] {
				t.Errorf("%s was chosen twice", *address)
			}
			chosen[*address] = true
		}
	}
}

func TestOnlyTheTwoEndsOfALinkKnowItsPass(t *testing.T) {
	holders := map[string]int{}
	for range 2 {
		l, err := Local(Shape{Cells: 2, Gateways: 1, Variants: []string{"a", "b", "c"}})
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range l.Cells {
			for _, self := range l.Addresses(&c, "") {
				for _, peer := range l.Addresses(&c, self.ID) {
					if peer.ID != self.ID {
						holders[peer.Pass]++
					}
				}
			}
		}
	}
	for pass, count := range holders {
		if count != 2 {
			t.Errorf("%d nodes know %q", count, pass)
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
	for _, address := range twoCells(t).listeners() {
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
	err = l.ChoosePorts()
	if err == nil || !reflect.DeepEqual(l.Directory(), before) {
		t.Errorf("%q became %q, %v", before, l.Directory(), err)
	}
}

// A stopped cluster neither listens nor claims, so only the notes keep its ports for it.
func TestTheGatewaysPortsOfAStoppedClusterAreChosenLast(t *testing.T) {
	usualNotes, usualFile := portNotes, outgoingPortsFile
	defer func() { portNotes, outgoingPortsFile = usualNotes, usualFile }()
	stopped := twoCells(t).gateways()
	noted := notedPorts()
	for _, address := range stopped {
		if ownsPortNotes() && noted[portOf(address)].IsZero() {
			t.Errorf("%s was not noted", address)
		}
	}
	portNotes, outgoingPortsFile = t.TempDir(), os.DevNull
	notePorts(stopped)
	order := shuffledPorts()
	for _, address := range stopped {
		if !slices.Contains(order[len(order)-len(stopped):], portOf(address)) {
			t.Errorf("%s may be chosen while other ports are free", address)
		}
	}
}
