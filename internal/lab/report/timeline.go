package report

import (
	"encoding/json"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Infinite is how reports write a wait that did not end in an answer.
const Infinite = 1e9

// Timeline is the measurements of a load, a second each. Unlike percentiles,
// timelines of several generators can be added up.
type Timeline []Second

// Second holds the requests that were meant to be sent in one second. Only
// Answered and Answers go by the time of the answer instead.
type Second struct {
	Reads  Waits `json:"reads"`
	Writes Waits `json:"writes"`
	// Lag is how late the generator sent them.
	Lag      Waits   `json:"lag"`
	Errors   int64   `json:"errors"`
	Refused  int64   `json:"refused"`
	Unsent   int64   `json:"unsent"`
	Answered int64   `json:"answered"`
	Arrivals Moments `json:"arrivals"`
	Answers  Moments `json:"answers"`
}

func (s *Second) waits(read bool) *Waits {
	if read {
		return &s.Reads
	}
	return &s.Writes
}

// unknown counts the requests that were sent, and neither answered in time nor refused.
func (s *Second) unknown() int64 {
	return s.Reads.infinite() + s.Writes.infinite() - s.Refused - s.Unsent
}

func (s *Second) add(other *Second) {
	s.Reads.add(&other.Reads)
	s.Writes.add(&other.Writes)
	s.Lag.add(&other.Lag)
	s.Errors += other.Errors
	s.Refused += other.Refused
	s.Unsent += other.Unsent
	s.Answered += other.Answered
	s.Arrivals.add(&other.Arrivals)
	s.Answers.add(&other.Answers)
}

func (t Timeline) sum() *Second {
	total := new(Second)
	for i := range t {
		total.add(&t[i])
	}
	return total
}

// Point is the figures of one second.
type Point struct {
	At       int         `json:"at_s"`
	Offered  int64       `json:"offered"`
	Answered int64       `json:"answered"`
	Refused  int64       `json:"refused"`
	Unknown  int64       `json:"unknown"`
	Read     Percentiles `json:"read_ms"`
	Write    Percentiles `json:"write_ms"`
	LagP99   float64     `json:"send_lag_p99_ms"`
}

func (s *Second) point(at int) Point {
	return Point{
		At: at, Offered: s.Reads.Count + s.Writes.Count, Answered: s.Answered, Refused: s.Refused, Unknown: s.unknown(),
		Read: s.Reads.Percentiles(), Write: s.Writes.Percentiles(), LagP99: s.Lag.quantile(0.99),
	}
}

// Waits is Count waits. Those that are not in the histogram are infinite.
type Waits struct {
	Count  int64
	finite *hdrhistogram.Histogram // in microseconds, to within 1%; nil while empty
}

// Percentiles are in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Add counts one wait.
func (w *Waits) Add(wait time.Duration) {
	w.Count++
	if wait <= Timeout {
		w.record(wait)
	}
}

// Percentiles sums w up.
func (w *Waits) Percentiles() Percentiles {
	return Percentiles{w.quantile(0.5), w.quantile(0.99), w.quantile(0.999), w.quantile(1)}
}

func (w *Waits) histogram() *hdrhistogram.Histogram {
	if w.finite == nil {
		w.finite = hdrhistogram.New(4, Timeout.Microseconds(), 2)
	}
	return w.finite
}

func (w *Waits) record(wait time.Duration) {
	_ = w.histogram().RecordValue(max(wait, 0).Microseconds()) // callers keep within Timeout
}

func (w *Waits) infinite() int64 {
	if w.finite == nil {
		return w.Count
	}
	return w.Count - w.finite.TotalCount()
}

func (w *Waits) add(other *Waits) {
	w.Count += other.Count
	if other.finite != nil {
		w.histogram().Merge(other.finite)
	}
}

// quantile is the least wait, in milliseconds, that a share q of all did not exceed.
func (w *Waits) quantile(q float64) float64 {
	rank, finite := math.Ceil(q*float64(w.Count)), float64(w.Count-w.infinite())
	switch {
	case rank == 0:
		return 0
	case rank > finite:
		return Infinite
	}
	return float64(w.finite.ValueAtQuantile(100*rank/finite)) / 1000
}

type encodedWaits struct {
	Count int64  `json:"count"`
	HDR   string `json:"hdr"`
}

// MarshalJSON writes the histogram in HdrHistogram's own compressed form.
func (w *Waits) MarshalJSON() ([]byte, error) {
	encoded, err := w.histogram().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedWaits{w.Count, string(encoded)})
}

// UnmarshalJSON undoes MarshalJSON.
func (w *Waits) UnmarshalJSON(data []byte) (err error) {
	var e encodedWaits
	if err = json.Unmarshal(data, &e); err == nil {
		w.Count = e.Count
		w.finite, err = hdrhistogram.Decode([]byte(e.HDR))
	}
	return err
}
