//go:build known

// LIM_client is the client of the scripts LIM*. It uses only the Go client's public calls, and prints one JSON object at its end.
//
//	LIM_client CLIENT.TOML keep SECONDS TTL_MS COUNT   keeps COUNT leases, and counts those that the cell ends
//	LIM_client CLIENT.TOML drop SECONDS TTL_MS         takes a lease, never renews it, and times how long it keeps another out
//	LIM_client CLIENT.TOML stat SECONDS RATE           stats / at a fixed rate, and counts the outcomes
//	LIM_client CLIENT.TOML create SECONDS RATE         creates files at a fixed rate, and afterwards looks which of them exist
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, "failed:", err)
		os.Exit(2)
	}
	return value
}

func main() {
	cell := must(client.Dial(ctx, must(client.LoadConfig(os.Args[1])), client.Options{}))
	number := func(i int) int { return must(strconv.Atoi(os.Args[i])) }
	limit, ttl := time.Duration(number(3))*time.Second, time.Duration(number(4))*time.Millisecond
	dir := fmt.Sprintf("/client-%d", os.Getpid())
	if os.Args[2] != "stat" {
		must(must(cell.OpenSession(ctx, time.Hour)).Mkdir(ctx, dir, 0o777))
	}
	var result any
	switch os.Args[2] {
	case "keep":
		result = keep(cell, dir, ttl, limit, number(5))
	case "drop":
		result = drop(cell, dir, ttl, limit)
	case "stat":
		result = tally(offer(limit, number(4), func(_ int, done func(*meta.Reply, error)) {
			cell.Go(&meta.Request{Op: meta.OpStat, Path: "/"}, done)
		}))
	case "create":
		result = create(cell, dir, limit, number(4))
	}
	json.NewEncoder(os.Stdout).Encode(result)
}

func acquire(path string, ttl time.Duration) *meta.Request {
	return &meta.Request{Op: meta.OpAcquire, Path: path, LeaseMode: meta.Exclusive, TTL: uint32(ttl.Milliseconds())}
}

func drop(cell *client.Client, dir string, ttl, limit time.Duration) map[string]any {
	holder, rival := must(cell.OpenSession(ctx, time.Hour)), must(cell.OpenSession(ctx, time.Hour))
	must(holder.Create(ctx, dir+"/file", 0o666, client.Content{}))
	must(holder.Do(ctx, acquire(dir+"/file", ttl)))
	granted, conflicts, others := time.Now(), 0, 0
	for ; time.Since(granted) < limit; time.Sleep(50 * time.Millisecond) {
		asked := time.Since(granted)
		switch _, err := rival.Do(ctx, acquire(dir+"/file", ttl)); {
		case err == nil:
			return map[string]any{"ended": true, "seconds": asked.Seconds(), "conflicts": conflicts, "errors": others}
		case errors.Is(err, meta.Conflict):
			conflicts++
		default:
			others++
		}
	}
	return map[string]any{"ended": false, "seconds": limit.Seconds(), "conflicts": conflicts, "errors": others}
}

// keep renews as client.Lease does: at each third of the TTL, whether or not the last was answered, and soon after
// one has failed. But it never gives up by its own clock, so only the cell's LEASE_LOST counts.
func keep(cell *client.Client, dir string, ttl, limit time.Duration, count int) map[string]any {
	var mu sync.Mutex
	var ready, holders sync.WaitGroup
	var began time.Time
	lostAt, silences, failures := []float64{}, []float64{}, map[string]int{}
	sessions := make([]*client.Session, 1+count/50)
	for i := range sessions {
		sessions[i] = must(cell.OpenSession(ctx, time.Hour))
	}
	start := make(chan struct{})
	for i := range count {
		session, path := sessions[i%len(sessions)], fmt.Sprintf("%s/%d", dir, i)
		ready.Add(1)
		holders.Go(func() {
			time.Sleep(rand.N(ttl / 3))
			must(session.Create(ctx, path, 0o666, client.Content{}))
			ready.Done()
			<-start
			time.Sleep(rand.N(ttl / 3))
			confirmed := time.Now()
			lease := must(session.Do(ctx, acquire(path, ttl))).Lease.ID
			failed, lost := make(chan struct{}, 1), false
			for {
				select {
				case <-time.After(ttl / 3):
				case <-failed:
					time.Sleep(320 * time.Millisecond)
				}
				mu.Lock()
				over := lost || time.Since(began) > limit
				mu.Unlock()
				if over {
					return
				}
				sent := time.Now()
				session.Go(&meta.Request{Op: meta.OpRenew, Lease: lease, TTL: uint32(ttl.Milliseconds())}, func(_ *meta.Reply, err error) {
					mu.Lock()
					defer mu.Unlock()
					var code meta.Code
					switch {
					case err == nil && sent.After(confirmed):
						confirmed = sent
					case err == nil, lost:
					case errors.Is(err, meta.LeaseLost):
						lost = true
						lostAt, silences = append(lostAt, time.Since(began).Seconds()), append(silences, time.Since(confirmed).Seconds())
					default:
						errors.As(err, &code)
						failures[code.Error()]++
						select {
						case failed <- struct{}{}:
						default:
						}
					}
				})
			}
		})
	}
	ready.Wait()
	began = time.Now()
	close(start)
	holders.Wait()
	mu.Lock()
	defer mu.Unlock()
	return map[string]any{"leases": count, "lost": len(lostAt), "lost_at": lostAt, "unconfirmed_for": silences, "failures": failures}
}

// offer sends evenly, whatever the answers are, and returns each request's outcome.
func offer(limit time.Duration, rate int, send func(i int, done func(*meta.Reply, error))) []string {
	outcomes := make([]string, int(limit.Seconds())*rate)
	var open sync.WaitGroup
	fmt.Fprintln(os.Stderr, "offering")
	began := time.Now()
	for i := range outcomes {
		time.Sleep(time.Duration(i)*time.Second/time.Duration(rate) - time.Since(began))
		open.Add(1)
		send(i, func(_ *meta.Reply, err error) {
			var code meta.Code
			switch {
			case err == nil:
				outcomes[i] = "OK"
			case errors.As(err, &code):
				outcomes[i] = code.Error()
			default:
				outcomes[i] = err.Error()
			}
			open.Done()
		})
	}
	open.Wait()
	return outcomes
}

func tally(outcomes []string) map[string]int {
	counts := map[string]int{}
	for _, outcome := range outcomes {
		counts[outcome]++
	}
	return counts
}

func create(cell *client.Client, dir string, limit time.Duration, rate int) map[string]int {
	sessions := make([]*client.Session, 100)
	for i := range sessions {
		sessions[i] = must(cell.OpenSession(ctx, time.Hour))
	}
	outcomes := offer(limit, rate, func(i int, done func(*meta.Reply, error)) {
		sessions[i%len(sessions)].Go(&meta.Request{Op: meta.OpCreate, Path: fmt.Sprintf("%s/%d", dir, i), Mode: 0o666}, done)
	})
	time.Sleep(3 * time.Second)
	exists := make([]bool, len(outcomes))
	for entry, err := range cell.List(ctx, dir) {
		exists[must(strconv.Atoi(must(entry, err).Name))] = true
	}
	for i := range outcomes {
		outcomes[i] += map[bool]string{true: ", exists", false: ", absent"}[exists[i]]
	}
	return tally(outcomes)
}
