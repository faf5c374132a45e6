package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"ledgerline/api"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// errorLimit is how long a request may wait for an explicit error.
const errorLimit = 5 * time.Second

func (r *rig) identity() *tls.Config {
	identity, err := pki.ReadCredentials(r.config.Authority, r.config.Certificate, r.config.Key)
	r.must(err)
	return identity.ClientConfig(r.config.Cells[0].Name)
}

// gateway calls a gateway with no client library between, which would retry,
// and turn a silence into an error.
func (r *rig) gateway(transport credentials.TransportCredentials) api.MetadataClient {
	conn, err := grpc.NewClient(r.config.Cells[0].Gateways[0], grpc.WithTransportCredentials(transport))
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	return api.NewMetadataClient(conn)
}

// probe sends a write and a read, each of which must end in time, with one of
// some codes.
func (r *rig) probe(allowed ...meta.Code) {
	r.Helper()
	gateway := r.gateway(credentials.NewTLS(r.identity()))
	for _, write := range []bool{true, false} {
		var err error
		began := time.Now()
		if write {
			_, err = gateway.Create(r.patiently(), &api.CreateRequest{Path: fmt.Sprint("probe-", rand.Uint64())})
		} else {
			_, err = gateway.Stat(r.patiently(), &api.PathRequest{Path: "/"})
		}
		r.within(errorLimit, time.Since(began), fmt.Sprintf("a request ended in %v after", err))
		code := meta.OK
		if err != nil && !errors.As(api.CodeError(err), &code) || !slices.Contains(allowed, code) {
			r.Errorf("a request ended in %v; want one of %v", err, allowed)
		}
	}
}

// expectRefusals holds a cell that has no majority to P2.
func (r *rig) expectRefusals() {
	r.Helper()
	r.probe(meta.NoMajority, meta.OutcomeUnknown)
}

func TestHostileInputChangesNothing(t *testing.T) {
	r := start(t, setup{})
	before, processes := r.do(meta.Request{Op: meta.OpMkdir, Path: "guarded", Mode: 0o777}).Attr, r.awaitWhole().Nodes
	r.sendUnauthenticated()
	r.sendInvalid()
	r.sendMalformedFrames()
	r.sendNoise()
	r.serve()
	if after := r.do(meta.Request{Op: meta.OpStat, Path: "guarded"}).Attr; after.Version != before.Version {
		t.Errorf("the directory changed from %+v to %+v", before, after)
	}
	for _, n := range processes {
		if r.Status().Node(n.ID).PID != n.PID {
			t.Errorf("%s was restarted", n.ID)
		}
	}
	r.expectNoErrors()
}

func (r *rig) sendUnauthenticated() {
	other, err := pki.NewAuthority()
	r.must(err)
	stranger, err := other.IssueClient(meta.Caller{Name: "admin", Admin: true})
	r.must(err)
	presenting := func(certificate *tls.Certificate) credentials.TransportCredentials {
		config := r.identity()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
		return credentials.NewTLS(config)
	}
	for name, transport := range map[string]credentials.TransportCredentials{
		"no TLS":            insecure.NewCredentials(),
		"no certificate":    presenting(new(tls.Certificate)),
		"another authority": presenting(&tls.Certificate{Certificate: [][]byte{stranger.Certificate.Raw}, PrivateKey: stranger.Key}),
	} {
		if _, err := r.gateway(transport).Create(r.patiently(), &api.CreateRequest{Path: "guarded/f"}); err == nil {
			r.Errorf("a client with %s was served", name)
		}
	}
}

func (r *rig) sendInvalid() {
	gateway := r.gateway(credentials.NewTLS(r.identity()))
	for want, request := range map[string]*api.CreateRequest{
		"NAME_TOO_LONG":        {Path: "guarded/" + strings.Repeat("n", meta.MaxName+1)},
		"a path holds at most": {Path: "guarded" + strings.Repeat("/", meta.MaxPath) + "f"},
		"NUL":                  {Path: "guarded/a\x00b"},
		"mode":                 {Path: "guarded/f", Mode: new(uint32(0o17777))},
		"INVALID":              {Path: "guarded/f", Digest: []byte("short")},
		"locator":              {Path: "guarded/f", Locator: strings.Repeat("l", meta.MaxLocator+1)},
		"larger than max":      {Path: "guarded/f", Locator: strings.Repeat("l", 16<<20)},
		"SESSION_ENDED":        {Path: "guarded/f", Session: 1 << 60, RequestId: 1},
	} {
		if _, err := gateway.Create(r.patiently(), request); err == nil || !strings.Contains(err.Error(), want) {
			r.Errorf("got %v; want an error with %q", err, want)
		}
	}
}

// sendMalformedFrames hides a good request in each, which must not run either.
func (r *rig) sendMalformedFrames() {
	gateway := r.gateway(credentials.NewTLS(r.identity()))
	create := (&meta.Request{Op: meta.OpCreate, Path: "guarded/f"}).Append(nil)
	good := api.AppendItem(nil, 1, create)
	for name, items := range map[string]string{
		"a cut item":           string(good) + string(good[:len(good)-1]),
		"an endless length":    string(good) + "\x02" + strings.Repeat("\xff", 20),
		"too many items":       strings.Repeat(string(good), api.MaxFrameItems+1),
		"too many bytes":       string(api.AppendItem(good, 2, make([]byte, 8<<20))),
		"a cut request":        string(api.AppendItem(nil, 1, create[:len(create)-1])),
		"an unknown operation": string(api.AppendItem(nil, 1, append([]byte{0xff}, create[1:]...))),
	} {
		stream, err := gateway.Pipeline(r.patiently())
		r.must(err)
		_ = stream.Send(&api.Frame{Items: []byte(items)}) // Recv has the error
		frame, err := stream.Recv()
		if _, reply, _, _ := api.CutItem(frame.GetItems()); err == nil && string(reply) != string(rune(meta.Invalid)) {
			r.Errorf("a frame with %s was answered %x", name, frame.Items)
		}
	}
}

// sendNoise writes random bytes to every port, bare and then within TLS as an
// administrator, whom no node may take for another.
func (r *rig) sendNoise() {
	layout, err := cluster.Read(filepath.Join(filepath.Dir(r.Config()), "cluster.toml"))
	r.must(err)
	noise := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	trusting := r.identity()
	trusting.InsecureSkipVerify, trusting.VerifyConnection, trusting.VerifyPeerCertificate = true, nil, nil
	for _, n := range layout.Cells[0].Nodes {
		for _, address := range []string{n.Links, n.Clients, n.Metrics} {
			for _, secure := range []bool{false, true} {
				if address == "" {
					continue
				}
				conn, err := net.Dial("tcp", address)
				r.must(err)
				if secure {
					conn = tls.Client(conn, trusting)
				}
				r.must(conn.SetDeadline(time.Now().Add(time.Second)))
				_, _ = conn.Write(noise) // a node may hang up at any point
				conn.Close()
			}
		}
	}
}

func TestOneStoppedServesAndTwoRefuse(t *testing.T) {
	r := start(t, noStandbys)
	actives := r.actives()
	first := r.inject(cell.On(cell.Kill, actives[0].ID).Lasting(untilHealed))
	r.await("two-way voting", func(s cell.Status) bool { return s.Voting == 2 })
	r.serve()
	second := r.inject(cell.On(cell.Pause, actives[1].ID).Lasting(untilHealed))
	r.expectRefusals()
	r.heal(second)
	r.serve()
	third := r.inject(cell.On(cell.Kill, actives[2].ID).Lasting(untilHealed))
	r.expectRefusals()
	r.heal(first, third)
	r.serve()
}
