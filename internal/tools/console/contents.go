package console

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ledgerline/client"
	"ledgerline/client/archive"
)

// verifiedEvery is longer than pollEvery, since those results take voted reads and seldom change.
const verifiedEvery = 10 * time.Second

// contents sums up the results of verify. It names no path, since the console of `up` is open to every user of the machine.
type contents struct {
	Bad uint64 `json:"bad"`
	// Files, Bytes and Ended are those of the latest run of the tree with the most files.
	Files      uint64    `json:"files"`
	Bytes      uint64    `json:"bytes"`
	Ended      time.Time `json:"ended,omitzero"`
	Unfinished bool      `json:"unfinished,omitempty"`
	// Due is the earliest of any schedule.
	Due time.Time `json:"due,omitzero"`
}

// survey is one reading of what takes voted reads.
type survey struct {
	verified []archive.Fixity
	doubt    error
}

// readVerified keeps what it has if the cell does not answer. Only the first reading holds up the page, which has no verdict without it.
func (c *console) readVerified(ctx context.Context, cluster *client.Client, status *client.Status) {
	if cluster.User().UID != 0 {
		return
	}
	if status.Cells[0].Voting < 2 || status.Cells[0].NotAnswering {
		c.verifiedAt, c.reading = time.Time{}, nil // the verdict says so, and the next reading is a first one
		return
	}
	if c.reading == nil {
		isRead := c.doubt == nil || errors.Is(c.doubt, archive.ErrRootLocked)
		if isRead && time.Since(c.verifiedAt) < verifiedEvery {
			return
		}
		reading := make(chan survey, 1)
		c.reading = reading
		go func() {
			verified, doubt := archive.Survey(ctx, cluster)
			reading <- survey{verified, doubt}
		}()
		brief, cancel := context.WithTimeout(ctx, pollEvery)
		defer cancel()
		c.trash = archive.SumTrash(brief, cluster, status)
	}
	var impatience <-chan time.Time
	if !c.verifiedAt.IsZero() {
		impatience = time.After(pollEvery / 4)
	}
	select {
	case read := <-c.reading:
		c.verifiedAt, c.doubt, c.reading = time.Now(), read.doubt, nil
		if read.doubt == nil || read.verified != nil {
			c.verified = read.verified
		}
	case <-impatience:
	}
}

func contentsOf(verified []archive.Fixity) *contents {
	if len(verified) == 0 {
		return nil
	}
	sum := new(contents)
	for _, f := range verified {
		sum.Bad += f.Bad
		sum.Unfinished = sum.Unfinished || f.Unfinished != nil
		if len(f.Results) > 0 && f.Results[0].Files >= sum.Files {
			sum.Files, sum.Bytes, sum.Ended = f.Results[0].Files, f.Results[0].Bytes, f.Results[0].Ended
		}
		if !f.Due.IsZero() && (sum.Due.IsZero() || f.Due.Before(sum.Due)) {
			sum.Due = f.Due
		}
	}
	return sum
}

// serveMetrics is here because no node reads the namespace on its own account.
func (c *console) serveMetrics(w http.ResponseWriter, r *http.Request) {
	now := c.state.Load()
	sum := now.Contents
	if sum == nil {
		sum = new(contents)
	}
	registry := prometheus.NewRegistry()
	add := func(name, help string, value float64) {
		options := prometheus.GaugeOpts{Name: "ledgerline_verify_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return value }))
	}
	if now.isSure || sum.Bad > 0 {
		add("bad_files", "Files whose contents were damaged or missing when they were last read.", float64(sum.Bad))
	}
	add("files", "Files that the latest run of the largest tree read.", float64(sum.Files))
	add("bytes", "Bytes that it read.", float64(sum.Bytes))
	add("ended_timestamp_seconds", "When it ended, or 0.", float64(max(sum.Ended.Unix(), 0)))
	add("due_timestamp_seconds", "When the next scheduled run should begin, or 0. It stays until that run has ended.", float64(max(sum.Due.Unix(), 0)))
	for _, trash := range now.Trash {
		registerTrash(registry, trash)
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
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
