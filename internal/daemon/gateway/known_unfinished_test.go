//go:build known

package gateway_test

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/net/http2"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// journal/bugs/J51-J52-what-users-can-hold.md explains this.
func TestAUsersUnfinishedGRPCRequestsStayWithinItsQuota(t *testing.T) {
	const calls, messageBytes, quotaBytes = 300, 500 << 10, 68 << 20
	cell := gatewaytest.Start(t, 1)
	transport := &http2.Transport{TLSClientConfig: cell.Credentials(gatewaytest.User).ClientConfig(gatewaytest.Name)}
	transport.TLSClientConfig.NextProtos = []string{"h2"}
	defer transport.CloseIdleConnections()
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}

	before := liveBytes()
	unfinished := append(binary.BigEndian.AppendUint32([]byte{0}, messageBytes), make([]byte, messageBytes-1)...)
	for range calls {
		body, sender := io.Pipe()
		defer sender.CloseWithError(context.Canceled)
		request := must(http.NewRequestWithContext(ctx, "POST", "https://"+cell.Gateways[0].Address+api.Metadata_Create_FullMethodName, body))
		request.Header.Set("content-type", "application/grpc")
		calling.Go(func() {
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		})
		_, _ = sender.Write(unfinished) // it fails if the gateway refuses the call, as it should
	}
	if held := liveBytes() - before; held > quotaBytes {
		t.Errorf("%d unfinished calls hold %d MiB", calls, held>>20)
	}
}
