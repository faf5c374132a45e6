package test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/lab/cell"
)

// startAlone starts a small cell with no load, for a test that runs beside no other.
func startAlone(t *testing.T, up ...string) *rig {
	r := &rig{T: t}
	r.must(build())
	r.Cell = startCell(r.patiently(), t, cell.Options{Args: slices.Concat(noStandbys.up, threeVariants, up)})
	var err error
	r.config, err = client.LoadConfig(r.Config())
	r.must(err)
	return r
}

// A stranger with no certificate opens TCP connections to the gateway and closes them, sending
// nothing. SECURITY.md assumes "any client that sends anything"; honest clients must still get in.
func TestStrangersLockNoClientOut(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // for the nodes: a gateway's ration is 500 connections a second for each core
	c := startAlone(t, "--gateways", "1")
	address := c.config.Cells[0].Gateways[0]
	connected := c.dial(c.config)
	newcomers := func() (failed int, first error) {
		var mu sync.Mutex
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() {
				newcomer, err := client.Dial(c.patiently(), c.config, client.Options{})
				if err == nil {
					_, err = newcomer.Stat(c.patiently(), "/")
					newcomer.Close()
				}
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					failed, first = failed+1, err
				}
			})
			time.Sleep(250 * time.Millisecond)
		}
		all.Wait()
		return failed, first
	}
	if failed, err := newcomers(); failed > 0 {
		t.Fatalf("with no stranger, %d clients failed: %v", failed, err)
	}

	ctx, stop := context.WithTimeout(c.patiently(), 30*time.Second)
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()
	var opened atomic.Int64
	began := time.Now()
	for range 32 {
		strangers.Go(func() {
			for dialer := (net.Dialer{Timeout: 5 * time.Millisecond}); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if conn, err := dialer.Dial("tcp", address); err == nil {
					opened.Add(1)
					_ = conn.(*net.TCPConn).SetLinger(0)
					conn.Close()
				}
			}
		})
	}
	time.Sleep(5 * time.Second)
	failed, err := newcomers()
	asked := time.Now()
	_, statErr := connected.Stat(c.patiently(), "/")
	c.must(statErr)
	t.Logf("the stranger opened %.0f connections a second; a client that was connected already was answered in %v",
		float64(opened.Load())/time.Since(began).Seconds(), time.Since(asked))
	if failed > 0 {
		t.Errorf("%d of 20 honest clients could not connect: %v", failed, err)
	}
}

// Somebody with no certificate must not be able to keep clients from every gateway.
func TestEmptyConnectionsDelayNoCommand(t *testing.T) {
	c := startAlone(t)
	c.mustCommand("ls", "/")
	ctx, stop := context.WithTimeout(context.Background(), 60*time.Second)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	var made atomic.Int64
	began := time.Now()
	flood.Go(func() {
		for ctx.Err() == nil {
			for _, gateway := range c.config.Cells[0].Gateways {
				// A connection that is reset at once still takes its turn in the queue.
				address := netip.MustParseAddrPort(gateway)
				fd, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
				unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
				unix.Connect(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
				unix.Close(fd)
				made.Add(1)
			}
		}
	})
	time.Sleep(5 * time.Second)
	var took []time.Duration
	failed := 0
	for range 5 {
		tried := time.Now()
		if _, err := c.command("ls", "/"); err != nil {
			failed++
		}
		took = append(took, time.Since(tried).Round(time.Millisecond))
	}
	if failed > 0 || slices.Min(took) > time.Second {
		t.Errorf("under %.0f empty connections a second to each gateway, `ls` took %v and failed %d times",
			float64(made.Load())/3/time.Since(began).Seconds(), took, failed)
	}
}

// Each gateway "reads at most 32 MB a second from a user".
func TestUnaryCallsAreRationed(t *testing.T) {
	c := startAlone(t)
	config, _ := c.issue("mallory", "1h")
	own := c.credentials(config.Authority, config.Certificate, config.Key).ClientConfig(config.Cells[0].Name)
	conn, err := grpc.NewClient("passthrough:///"+config.Cells[0].Gateways[0], grpc.WithTransportCredentials(credentials.NewTLS(own)))
	c.must(err)
	defer conn.Close()
	const seconds, size = 5, 250_000
	ctx, stop := context.WithTimeout(context.Background(), seconds*time.Second)
	defer stop()
	var read atomic.Int64
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for junk := (&api.PathRequest{Path: strings.Repeat("j", size)}); ctx.Err() == nil; {
				if _, err := api.NewMetadataClient(conn).Stat(ctx, junk); strings.Contains(fmt.Sprint(err), "NAME_TOO_LONG") {
					read.Add(size)
				}
			}
		})
	}
	senders.Wait()
	if rate := read.Load() / seconds / 1e6; rate > 40 {
		t.Errorf("one gateway read and parsed %d MB a second of one user's junk", rate)
	}
}
