package console

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ledgerline/client/archive"
	"ledgerline/internal/tools/health"
)

const metricsPath = "/metrics"

// serveMetrics is here because no node reads the namespace on its own account.
func (c *console) serveMetrics(w http.ResponseWriter, r *http.Request) {
	now := c.present()
	sum := now.Contents
	if sum == nil {
		sum = new(health.Verified)
	}
	registry := prometheus.NewRegistry()
	add := func(name, help string, value float64) {
		options := prometheus.GaugeOpts{Name: "ledgerline_verify_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return value }))
	}
	if now.isSure && sum.Incomplete == 0 || sum.Bad > 0 {
		add("bad_files", "Files whose contents were damaged or missing when they were last read.", float64(sum.Bad))
	}
	if now.isSure {
		add("incomplete_runs", "Runs that failed or missed paths, and that no later run has made good.", float64(sum.Incomplete))
		add("unchecked_paths", "Paths that the last runs left unchecked, external files included.", float64(sum.Unchecked))
	}
	isWhole := 0.0
	if sum.IsWhole {
		isWhole = 1
	}
	add("whole", "1 if the last runs have covered the whole tree.", isWhole)
	add("files", "Files that the last check of the whole tree read, or else the last run of a part.", float64(sum.Last.Files))
	add("bytes", "Bytes that it read.", float64(sum.Last.Bytes))
	add("ended_timestamp_seconds", "When it ended, or 0.", float64(max(sum.Last.Ended.Unix(), 0)))
	add("due_timestamp_seconds", "When the next scheduled run should begin, or 0. It stays until that run has ended.", float64(max(sum.Due.Unix(), 0)))
	if now.isSure {
		registerStore(registry, now.takesNoSaves)
	}
	for _, trash := range now.Trash {
		registerTrash(registry, trash)
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

func registerStore(registry *prometheus.Registry, takesNoSaves bool) {
	gauge := prometheus.NewGauge(prometheus.GaugeOpts{Name: "ledgerline_contents_unsavable", Help: "1 if the store of contents is closed, or takes no saves from this machine."})
	if takesNoSaves {
		gauge.Set(1)
	}
	registry.MustRegister(gauge)
}

func registerTrash(registry *prometheus.Registry, sum archive.TrashSum) {
	add := func(name, help string, value uint64) {
		options := prometheus.GaugeOpts{Name: "ledgerline_trash_" + name, Help: help, ConstLabels: prometheus.Labels{"cell": sum.Cell}}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(value) }))
	}
	add("records", "Records in the trash, expired ones included.", sum.Records)
	add("bytes", "Bytes of contents that they keep.", sum.Bytes)
	add("lapsed_records", "Records that no collection took in time. If it has risen, the next one sweeps.", sum.Lapsed)
	add("period_seconds", "How long a new record is kept.", sum.PeriodSeconds)
}
