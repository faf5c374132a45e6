//go:build known

package gateway_test

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// A generated client gives the gateway's host as the server's name, and so shows no pass.
func TestANeighboursHellosLockNoGeneratedClientOut(t *testing.T) {
	expectToGetInBehindHellos(t, false)
}

// The pass is in clear in each client's hello, and follows from any authority.pem of the cluster.
func TestHellosWithThePassLockNoClientOut(t *testing.T) { expectToGetInBehindHellos(t, true) }

func expectToGetInBehindHellos(t *testing.T, withPass bool) {
	cell := gatewaytest.Start(t, 1)
	address := cell.Gateways[0].Address
	gateway.SlowHandshakes(cell.Gateways[0].Actor)
	config := cell.Credentials(gatewaytest.User).ClientConfig(gatewaytest.Name)
	shown := config.ServerName
	if !withPass {
		shown, config.ServerName = "stranger", "localhost"
	}
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: shown, MinVersion: tls.VersionTLS13}).Handshake()
	hello := make([]byte, 16<<10)
	hello = hello[:must(far.Read(hello))]
	for range 500 {
		conn := must(net.Dial("tcp", address))
		defer conn.Close()
		must(conn.Write(hello))
	}
	time.Sleep(time.Second) // until the gateway has read them
	config.NextProtos = []string{"h2"}
	// The gateway allows a handshake no more time than this.
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", address, config)
	if err != nil {
		t.Fatal("a client was kept out: ", err)
	}
	conn.Close()
}
