//go:build known

// A gRPC client that keeps sessions alive as docs/using/PROGRAMS.md says: a keepalive at each third of the TTL, repeated at once if it fails.
// It opens ten for each TTL that it is given, says "open", and at the end of its input says how many the cell has ended.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"ledgerline/api"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx, folder, address, ttls := context.Background(), os.Args[1], os.Args[2], os.Args[3:]
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(folder, "authority.pem"))))
	own := must(tls.LoadX509KeyPair(filepath.Join(folder, "certificate.pem"), filepath.Join(folder, "key.pem")))
	secure := credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots})
	c := api.NewMetadataClient(must(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(secure), grpc.WithNoProxy())))
	ended := make([]atomic.Int64, len(ttls))
	for i := range ttls {
		ttl := must(time.ParseDuration(ttls[i]))
		for range 10 {
			session := must(c.OpenSession(ctx, &api.OpenSessionRequest{TtlMs: uint32(ttl.Milliseconds())})).Session
			go func() {
				for {
					sent := time.Now()
					_, err := c.KeepAlive(ctx, &api.SessionRequest{Session: session})
					switch {
					case err == nil:
						time.Sleep(time.Until(sent.Add(ttl / 3)))
					case strings.HasPrefix(status.Convert(err).Message(), "SESSION_ENDED"):
						ended[i].Add(1)
						return
					default:
						time.Sleep(5 * time.Millisecond)
					}
				}
			}()
			time.Sleep(ttl / 30)
		}
	}
	fmt.Println("open")
	io.Copy(io.Discard, os.Stdin)
	for i := range ttls {
		fmt.Println(ttls[i], ended[i].Load())
	}
}
