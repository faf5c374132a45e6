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
	"ledgerline/internal/tools/health"
)

const (
	pollEvery = time.Second
	// freshFor is how long a state is shown as the present. It allows for a poll that waits for several silent gateways in turn.
	freshFor = 5 * time.Second
)

//go:embed page
var embedded embed.FS

// state is all that the page shows. It never changes once it is published.
type state struct {
	At time.Time `json:"at"`
	// Error says why no cell could be asked. The cells are then as last heard.
	Error string `json:"error,omitempty"`
	Cells []cell `json:"cells"`
	// Contents is nil until something has been verified.
	Contents *health.Verified   `json:"contents,omitempty"`
	Trash    []archive.TrashSum `json:"trash,omitempty"`
	// Store is the room of the store of contents.
	Store        reading[storeRoom] `json:"store"`
	takesNoSaves bool
	// isSure says that the results of verify have been read, and are fresh.
	isSure bool
}

type cell struct {
	health.Cell
	Samples []sample `json:"samples"`
	// HeardAt is when its seats, nodes and ejections were last known to be so. It is zero if this console has never heard its leader.
	HeardAt  time.Time         `json:"heard_at,omitzero"`
	Fullness reading[fullness] `json:"fullness"`
	// Successors name the executor that took each ejection's seat, by its serial, where this console saw that.
	Successors map[uint64]string `json:"successors,omitempty"`
}

// unheard returns a state in which nothing passes for the present.
func (s state) unheard(why string) *state {
	s.Error = why
	s.isSure = false
	s.Trash = nil
	s.Cells = slices.Clone(s.Cells)
	for i := range s.Cells {
		s.Cells[i].Verdict = health.Unreachable
		s.Cells[i].Reasons = nil
		s.Cells[i].Voting = 0
	}
	if s.Contents != nil && s.Contents.Condition != health.Damaged {
		s.Contents = new(*s.Contents)
		s.Contents.Condition = health.Unknown
	}
	return &s
}

// console publishes the states that one goroutine observes.
type console struct {
	state    atomic.Pointer[state]
	memories map[string]*memory
	// askedAt is when a page or a scraper last asked, in Unix nanoseconds.
	askedAt atomic.Int64
	// extras are what was last read. That reading ended at extrasAt, which is zero if the next must be waited for.
	extras   health.Extras
	extrasAt time.Time
	// reading is nil unless one is under way.
	reading chan health.Extras
	trial   health.StoreTrial
	// pageAskedAt is askedAt without the scrapers.
	pageAskedAt atomic.Int64
	store       probe[storeRoom]
}

// memory is what the console remembers of one cell.
type memory struct {
	history    *history
	succession succession
	fullness   probe[fullness]
}

func (c *console) memoryOf(cell string) *memory {
	if c.memories[cell] == nil {
		c.memories[cell] = &memory{history: newHistory()}
	}
	return c.memories[cell]
}

func newConsole() *console {
	c := &console{memories: map[string]*memory{}}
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
			c.extrasAt = time.Time{}
			c.state.Store(c.state.Load().unheard(err.Error()))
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
	traffic := make(chan []client.Traffic, 1)
	go func() { traffic <- cluster.Traffic(ctx) }()
	status, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	hasWaited := c.readExtras(ctx, cluster, status)
	if hasWaited {
		status, err = cluster.Status(ctx)
	}
	if err == nil {
		c.readFullness(ctx, time.Now(), cluster, status)
		c.observe(time.Now(), status, <-traffic)
	}
	return err
}

func (c *console) observe(now time.Time, status *client.Status, traffic []client.Traffic) {
	before := c.state.Load().Cells
	next := &state{At: now, Contents: c.extras.Verified(), Trash: c.extras.Trash, isSure: c.extras.Doubt == nil && !c.extrasAt.IsZero()}
	next.Store, next.takesNoSaves = c.store.at(now), c.extras.TakesNoSaves()
	for i, judged := range health.Judge(status, c.extras) {
		m := c.memoryOf(judged.Name)
		judged.Ejections = withoutSubjects(judged.Ejections)
		shown := cell{Cell: judged, Samples: m.history.add(now, judged.CellStatus, traffic), HeardAt: now}
		shown.Fullness, shown.Successors = m.fullness.at(now), m.succession.add(judged.CellStatus)
		if judged.Error != "" || judged.Stale {
			shown.HeardAt = time.Time{}
			if i < len(before) {
				shown.recall(before[i])
			}
		}
		next.Cells = append(next.Cells, shown)
	}
	c.state.Store(next)
}

// recall fills a cell that is not heard with what was last known, where a gateway has nothing later.
func (c *cell) recall(last cell) {
	c.HeardAt = last.HeardAt
	if len(c.Nodes) == 0 {
		c.Nodes, c.Ejections = last.Nodes, last.Ejections
		c.Epoch, c.Round, c.Checkpoint = last.Epoch, last.Round, last.Checkpoint
		c.RoomBytes = last.RoomBytes
	}
}

// present returns the state to serve. One that is old, as after a pause of this process, says so.
func (c *console) present() *state {
	c.askedAt.Store(time.Now().UnixNano())
	s := c.state.Load()
	if s.Error == "" && time.Since(s.At) > freshFor {
		return s.unheard("no fresh word has come")
	}
	return s
}

// withoutSubjects leaves out what a statement was about. An audit's is a key of the
// store, and so can be a file's name, and the console shows none but those of volumes and top-level vaults.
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
	mux.HandleFunc("GET "+metricsPath, c.serveMetrics)
	mux.HandleFunc("GET /state.json", func(w http.ResponseWriter, _ *http.Request) {
		c.pageAskedAt.Store(time.Now().UnixNano())
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(c.present()) // fails only if the browser has gone
	})
	return mux
}
