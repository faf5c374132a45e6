package link

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	linksUp = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgerline_link_up", Help: "Whether the link to a peer is up.",
	}, []string{"peer"})
	linkBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_link_bytes_total", Help: "Bytes of frames exchanged with a peer.",
	}, []string{"peer", "direction"})
	handshakesAnswered = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_link_handshakes_total", Help: "Handshakes that callers of the link port were granted.",
	})
	callersTurnedAway = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_link_turned_away_total", Help: "Callers of the link port that were granted no handshake.",
	})
)

// meters are one peer's metrics.
type meters struct {
	up                       prometheus.Gauge
	sentBytes, receivedBytes prometheus.Counter
}

func metersFor(peer string) meters {
	return meters{linksUp.WithLabelValues(peer), linkBytes.WithLabelValues(peer, "sent"), linkBytes.WithLabelValues(peer, "received")}
}
