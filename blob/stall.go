package blob

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// stallTime is how long a connection to a bucket may carry nothing before its transfer fails. Only tests change it.
var stallTime = 30 * time.Second

// watchfulTransport bounds the wait for each piece of a transfer, since the whole may rightly take hours.
func watchfulTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial, limit := transport.DialContext, stallTime
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, limit}, nil
	}
	return transport, nil
}

// watchedConn puts off both deadlines at each step either way, because a read waits throughout an upload.
type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // if that fails, so does the read
	return c.Conn.Read(buffer)
}

func (c watchedConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // if that fails, so does the write
	return c.Conn.Write(data)
}
