package gateway_test

import (
	"crypto/tls"
	"math"
	"net"
	"slices"
	"strings"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/daemon/pki/pkitest"
	"ledgerline/meta"
)

func TestALongHandshakeIsNotRead(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	largest := meta.Caller{Name: strings.Repeat("&", meta.MaxName), User: meta.User{Groups: slices.Repeat([]uint32{math.MaxUint32}, meta.MaxGroups)}}
	for _, c := range []struct {
		name                        string
		issuerPadding, helloPadding int
		accepted                    bool
	}{
		{"the largest honest certificate, with room to spare", 1000, 4000, true},
		{"a large certificate that nothing needs", 8000, 0, false},
		{"a long hello", 0, 30_000, false},
	} {
		config := cell.Credentials(largest).ClientConfig(gatewaytest.Name)
		config.NextProtos = append(slices.Repeat([]string{"padding"}, c.helloPadding/8), api.BareProtocol, api.Receipt{}.String())
		shown := &config.Certificates[0]
		shown.Certificate = append(shown.Certificate, pkitest.PaddedAuthority(c.issuerPadding))
		conn, err := tls.Dial("tcp", cell.Gateways[0].Address, config)
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		if (err == nil) != c.accepted {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestAStrangersHellosLockNoClientOut(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	address := cell.Gateways[0].Address
	gateway.SlowHandshakes(cell.Gateways[0].Actor)
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "stranger", MinVersion: tls.VersionTLS13}).Handshake()
	hello := make([]byte, 16<<10)
	hello = hello[:must(far.Read(hello))]
	for range 500 {
		conn := must(net.Dial("tcp", address))
		defer conn.Close()
		must(conn.Write(hello))
	}
	dialBare(t, cell, gatewaytest.User) // behind those it would outwait a handshake's time
}

func TestOnlyAGatewayIsGivenTheListOfRevocations(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	config := cell.Credentials(gatewaytest.Admin).ClientConfig(gatewaytest.Name)
	config.NextProtos = []string{"ledgerline-revocations"}
	conn, err := tls.Dial("tcp", cell.Gateways[0].Address, config)
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if err == nil {
		t.Error("a client was taken for a gateway")
	}
}
