package test

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
)

// flood is one stream of connections from the hostile executor.
type flood struct {
	Address string
	Hello   []byte
}

// helloWith returns a TLS hello, which costs nothing to send again and again.
func (r *rig) helloWith(serverName string) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: serverName, MinVersion: tls.VersionTLS13}).Handshake()
	hello := make([]byte, 16<<10)
	n, err := far.Read(hello)
	r.must(err)
	return hello[:n]
}

// floodsOf returns all that an executor can try on a peer with what it has been told:
// silence, its own pass, and that pass under another's name.
func (r *rig) floodsOf(layout *cluster.Layout, attacker, victim, impersonated string) []flood {
	known := layout.Addresses(&layout.Cells[0], attacker)
	at := known[slices.IndexFunc(known, func(a link.Address) bool { return a.ID == victim })]
	return []flood{{at.HostPort, nil}, {at.HostPort, r.helloWith(attacker + "." + at.Pass)}, {at.HostPort, r.helloWith(impersonated + "." + at.Pass)}}
}

func buildFlooder() (string, error) {
	return celltest.Build("flooder", "../internal/daemon/confine/testdata/hostile")
}

// unleash runs the hostile executor, confined as any other, until stop is called.
func (r *rig) unleash(floods []flood) (stop func()) {
	dir, err := buildFlooder()
	r.must(err)
	policy := confine.Policy{Program: filepath.Join(dir, "hostile"), Folder: r.TempDir(), MemoryBytes: 4 << 30}
	for _, f := range floods {
		policy.Ports = append(policy.Ports, netip.MustParseAddrPort(f.Address).Port())
	}
	hostile := exec.Command(filepath.Join(programs, "ledgerlined"))
	orders, err := hostile.StdinPipe()
	r.must(err)
	_, err = confine.Start(hostile, policy, hostile.Start)
	r.must(err)
	stop = func() {
		orders.Close()
		hostile.Wait()
	}
	r.Cleanup(stop)
	r.must(json.NewEncoder(orders).Encode(map[string]any{"Hoard": "handshakes", "Floods": floods}))
	return stop
}

func (r *rig) linkMetric(n cluster.Node, name string) float64 {
	r.Helper()
	return r.metric(n.Metrics, "link_"+name)
}

func (r *rig) metric(address, name string) float64 {
	r.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	_, rest, _ := strings.Cut(string(text), "\nledgerline_"+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	r.must(err)
	return value
}

// The attacker knows what one standby does. Another restarts amid the flood, and must dial both victims.
func TestAFloodOfHandshakesMakesNobodyLateAndLocksNobodyOut(t *testing.T) {
	r := start(t, setup{})
	layout, err := cluster.Read(r.inCell("cluster.toml"))
	r.must(err)
	status := r.awaitWhole()
	standbys := status.With("standby")
	attacker, newcomer := standbys[0].ID, standbys[len(standbys)-1].ID
	var victims []cluster.Node
	var floods []flood
	for _, n := range layout.Cells[0].Nodes {
		if n.ID == status.With("leader")[0].ID || n.ID == status.With("active")[0].ID {
			victims, floods = append(victims, n), append(floods, r.floodsOf(layout, attacker, n.ID, newcomer)...)
		}
	}
	began, before := time.Now(), []float64{r.linkMetric(victims[0], "handshakes_total"), r.linkMetric(victims[1], "handshakes_total")}
	stop := r.unleash(floods)
	for _, n := range victims {
		r.await("the flood to reach "+n.ID, func(cell.Status) bool { return r.linkMetric(n, "turned_away_total") > 5000 })
	}
	r.awaitRestart(r.inject(cell.On(cell.Kill, newcomer)))
	for _, n := range victims {
		r.await(newcomer+" to link to "+n.ID, func(cell.Status) bool { return r.linkMetric(n, `up{peer="`+newcomer+`"}`) == 1 })
	}
	time.Sleep(form(lateness, 10*lateness))
	r.serve()

	for i, n := range victims {
		granted, turnedAway := r.linkMetric(n, "handshakes_total")-before[i], r.linkMetric(n, "turned_away_total")
		r.Logf("in %v %s granted %v handshakes and turned away %v", time.Since(began), n.ID, granted, turnedAway)
		// The attacker has its own ration and the strangers', and a third allows for honest peers.
		if most := 3 * (20 + 10*time.Since(began).Seconds()); granted > most {
			r.Errorf("%s granted more than %.0f handshakes", n.ID, most)
		}
	}
	stop()
	r.expectNoErrors()
	r.expectEjectedOnly(newcomer)
}
