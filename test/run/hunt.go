package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/lab/lane"
)

// stint is about how long a hunt keeps one width of lanes, unless the hunt is short.
const stint = 2 * time.Minute

// span is how long a hunt lasts: a time, or so many runs of each test.
type span struct {
	time  time.Duration
	times int
}

func (s *span) String() string {
	if s.times > 0 {
		return fmt.Sprint(s.times, "x")
	}
	return s.time.String()
}

func (s *span) Set(text string) (err error) {
	count, counted := strings.CutSuffix(text, "x")
	if counted {
		s.times, err = strconv.Atoi(count)
	} else {
		s.time, err = time.ParseDuration(text)
	}
	if err != nil || s.times <= 0 && s.time <= 0 {
		return errors.New("it must be a time such as 10m, or a count such as 30x")
	}
	return nil
}

// runHunt repeats the jobs until the span is over. Some failures need
// a slow cell and some a fast one, so the lanes take several widths in turn.
func (r *runner) runHunt(ctx context.Context, jobs []job) {
	widths := []int{r.width}
	if r.width == 0 {
		widths = slices.Compact([]int{min(lane.Width, len(r.cores)), len(r.cores), min(2, len(r.cores))})
	}
	left, most, length := math.MaxInt, math.MaxInt, stint
	if r.hunt.times > 0 {
		left = r.hunt.times * len(jobs)
		most = (left + len(widths) - 1) / len(widths)
	} else {
		length = min(stint, r.hunt.time/time.Duration(2*len(widths)))
	}
	began := time.Now()
	over := func() bool {
		return ctx.Err() != nil || r.hunt.time > 0 && time.Since(began) > r.hunt.time
	}
	d := deck{jobs: jobs}
	for turn := 0; len(jobs) > 0 && left > 0 && !over(); turn++ {
		width := widths[turn%len(widths)]
		hand := d.deal(len(r.cores.Split(width)), length*time.Duration(max(r.crowd, 1)), min(left, most))
		left -= len(hand)
		r.report.say("%d runs in lanes of %d cores", len(hand), width)
		schedule(hand, r.cores, width, max(r.crowd, 1), func(j job, cores lane.Lane) {
			if j.class == computes || j.class == hostile {
				lanes := cores.Split(width)
				cores = lanes[rand.N(len(lanes))]
			}
			if !over() {
				r.execute(ctx, j, cores)
			}
		})
	}
}

// deck deals every job once, in a random order, before it deals any again.
type deck struct{ jobs, rest []job }

// deal returns jobs that keep some lanes busy for about some time, but no more than most.
func (d *deck) deal(lanes int, length time.Duration, most int) (hand []job) {
	work := time.Duration(lanes) * length
	for len(hand) < most && (work >= 0 || len(hand)%lanes != 0) {
		if len(d.rest) == 0 {
			d.rest = slices.Clone(d.jobs)
			rand.Shuffle(len(d.rest), func(a, b int) { d.rest[a], d.rest[b] = d.rest[b], d.rest[a] })
		}
		hand = append(hand, d.rest[0])
		work -= d.rest[0].expected
		d.rest = d.rest[1:]
	}
	return hand
}
