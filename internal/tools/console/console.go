// Package console is the read-only web page of a cluster. It is a client like
// any other: it asks for the status once a second, and keeps a few minutes of
// rates, so that a page that has just been opened has something to plot.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/confine"
)

const pollEvery = time.Second

//go:embed page
var embedded embed.FS

// state is all that the page shows. It never changes once it is published.
type state struct {
	At time.Time `json:"at"`
	// Error says why no cell could be asked. The cells are then as last heard.
	Error string `json:"error,omitempty"`
	Cells []cell `json:"cells"`
	// Contents is nil until something has been verified.
	Contents *contents          `json:"contents,omitempty"`
	Trash    []archive.TrashSum `json:"trash,omitempty"`
	// isSure says that Contents counts every file that has been found bad.
	isSure bool
}

type cell struct {
	client.CellStatus
	Samples []sample `json:"samples"`
	// Unconfined are the measures whose lack is an alarm, and Unhardened the others that some executor lacks.
	Unconfined []string `json:"unconfined,omitempty"`
	Unhardened []string `json:"unhardened,omitempty"`
}

func newCell(status client.CellStatus, samples []sample) cell {
	var missing []string
	for _, n := range status.Nodes {
		missing = append(missing, n.Unconfined...)
	}
	c := cell{CellStatus: status, Samples: samples}
	c.Unconfined, c.Unhardened = confine.Classify(missing)
	return c
}

// console publishes the states that one goroutine observes.
type console struct {
	state     atomic.Pointer[state]
	histories map[string]*history
	// verified is what was last read of the results of verify. The last reading ended at verifiedAt, with doubt as its error.
	verified   []archive.Fixity
	verifiedAt time.Time
	doubt      error
	// reading is nil unless one is under way.
	reading chan survey
	// trash was read with them.
	trash []archive.TrashSum
}

func newConsole() *console {
	c := &console{histories: map[string]*history{}}
	c.state.Store(&state{At: time.Now(), Error: "connecting", Cells: []cell{}})
	return c
}

// Run serves the console of the configured cluster until ctx ends. The cluster need not be up.
func Run(ctx context.Context, endpoint *Endpoint, config *client.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := newConsole()
	go c.follow(ctx, config)
	return endpoint.serve(ctx, c.handler())
}

func (c *console) follow(ctx context.Context, config *client.Config) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	var cluster *client.Client
	for {
		var err error
		if cluster == nil {
			cluster, err = client.Dial(ctx, config, client.Options{})
		}
		if err == nil {
			err = c.poll(ctx, cluster)
		}
		if err != nil {
			c.state.Store(&state{At: time.Now(), Error: err.Error(), Cells: c.state.Load().Cells, Contents: c.state.Load().Contents})
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			if cluster != nil {
				cluster.Close()
			}
			return
		}
	}
}

func (c *console) poll(ctx context.Context, cluster *client.Client) error {
	status, err := cluster.Status(ctx)
	if err == nil {
		c.readVerified(ctx, cluster, status)
		now := time.Now()
		c.observe(now, status, cluster.Traffic(ctx))
	}
	return err
}

func (c *console) observe(now time.Time, status *client.Status, traffic []client.Traffic) {
	next := &state{At: now, Contents: contentsOf(c.verified), Trash: c.trash, isSure: c.doubt == nil && !c.verifiedAt.IsZero()}
	archive.AddAlarm(status, c.verified)
	archive.AddDoubt(status, c.doubt)
	archive.AddPeriodAlarms(status, c.trash)
	for _, s := range status.Cells {
		if c.histories[s.Name] == nil {
			c.histories[s.Name] = newHistory()
		}
		s.Ejections = withoutSubjects(s.Ejections)
		next.Cells = append(next.Cells, newCell(s, c.histories[s.Name].add(now, s, traffic)))
	}
	c.state.Store(next)
}

// withoutSubjects leaves out what a statement was about. An audit's is a key of the
// store, and so can be a file's name, while the console of `up` is open to every user of the machine.
func withoutSubjects(ejections []client.Ejection) []client.Ejection {
	ejections = slices.Clone(ejections)
	for i := range ejections {
		evidence := slices.Clone(ejections[i].Evidence)
		for j := range evidence {
			evidence[j].Subject = nil
		}
		ejections[i].Evidence = evidence
	}
	return ejections
}

func (c *console) handler() http.Handler {
	page, _ := fs.Sub(embedded, "page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /metrics", c.serveMetrics)
	mux.HandleFunc("GET /state.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(c.state.Load()) // fails only if the browser has gone
	})
	return mux
}
