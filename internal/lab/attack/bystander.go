package attack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	bystanderFiles = 500
	// bystanderSessions spread its writes, of which one session may have only so many unanswered.
	bystanderSessions = 4
	// neverMS is the wait of a request that failed, as every report writes infinity.
	neverMS = 1e9
)

// bystander is a user with an ordinary mix, which takes from every table that has a quota.
type bystander struct {
	*user
	files    uint64
	sessions []*client.Session
	// made counts the names that it has used.
	made int

	outstanding   sync.WaitGroup
	mu            sync.Mutex
	reads, writes []float64
	errors        map[string]int
}

func newBystander(u *user) (*bystander, error) {
	b := &bystander{user: u, files: u.mkdir(u.home, "files")}
	u.each(bystanderFiles, func(i int) meta.Request { return create(b.files, fmt.Sprint(i)) })
	u.each(bystanderFiles, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSetXattr, At: b.files, Path: fmt.Sprint(i), Name: "user.kind", Value: "letter"}
	})
	for range bystanderSessions {
		session, err := u.client.OpenSession(u.ctx, time.Hour)
		if err != nil {
			return nil, err
		}
		b.sessions = append(b.sessions, session)
	}
	return b, u.err
}

// run begins tasks at random times, whatever becomes of earlier ones, until ctx ends.
func (b *bystander) run(ctx context.Context, perSecond float64) Service {
	b.reads, b.writes, b.errors = nil, nil, map[string]int{}
	for due := time.Now(); perSecond > 0 && ctx.Err() == nil; time.Sleep(time.Until(due)) {
		requests := b.begin()
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(requests) / perSecond * float64(time.Second)))
	}
	<-ctx.Done()
	b.outstanding.Wait()
	return Service{Requests: len(b.reads) + len(b.writes), ReadP99MS: p99(b.reads), WriteP99MS: p99(b.writes), Errors: b.errors}
}

func p99(waits []float64) float64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

// begin starts a task, and returns how many requests it makes. Each leaves the cell as it found it.
func (b *bystander) begin() (requests int) {
	b.made++
	session := b.sessions[b.made%len(b.sessions)]
	directory := b.name + "/files"
	file := fmt.Sprint(directory, "/", rand.N(bystanderFiles))
	fresh := fmt.Sprint(b.name, "/new-", b.made)
	switch draw := rand.N(200); {
	case draw < 110:
		b.send(b.client, meta.Request{Op: meta.OpStat, Path: file}, nil)
	case draw < 130:
		b.send(b.client, meta.Request{Op: meta.OpGetXattr, Path: file, Name: "user.kind"}, nil)
	case draw < 140:
		b.send(b.client, meta.Request{Op: meta.OpList, Path: directory, Limit: 100}, nil)
	case draw < 160:
		b.send(session, meta.Request{Op: meta.OpSetAttr, Path: file, Set: meta.SetMtimeNow}, nil)
	case draw < 180:
		b.pair(session, create(0, fresh), func(*meta.Reply) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: fresh} })
		return 2
	case draw < 198:
		open := meta.Request{Op: meta.OpOpen, Path: file, Access: meta.Read, LeaseMode: meta.Shared, TTL: 10_000}
		b.pair(session, open, func(r *meta.Reply) meta.Request {
			return meta.Request{Op: meta.OpClose, Handle: r.Handle, Lease: r.Lease.ID}
		})
		return 2
	case draw < 199:
		b.send(b.client, meta.Request{Op: meta.OpOpenSession, TTL: 1000}, nil)
	default:
		watched := fmt.Sprint(b.name, "/files")
		b.pair(session, meta.Request{Op: meta.OpWatch, Path: watched}, func(*meta.Reply) meta.Request {
			return meta.Request{Op: meta.OpUnwatch, Path: watched}
		})
		return 2
	}
	return 1
}

// sender is a client or one of its sessions.
type sender interface {
	Go(request *meta.Request, done func(*meta.Reply, error))
}

func (b *bystander) pair(through sender, first meta.Request, second func(*meta.Reply) meta.Request) {
	b.send(through, first, func(reply *meta.Reply) { b.send(through, second(reply), nil) })
}

// send times a request, and passes its reply on if it succeeds.
func (b *bystander) send(through sender, request meta.Request, then func(*meta.Reply)) {
	b.outstanding.Add(1)
	sent := time.Now()
	through.Go(&request, func(reply *meta.Reply, err error) {
		defer b.outstanding.Done()
		b.record(request.Op, time.Since(sent), err)
		if err == nil && then != nil {
			then(reply)
		}
	})
}

func (b *bystander) record(op meta.Op, wait time.Duration, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ms := wait.Seconds() * 1000
	if err != nil {
		code := meta.OutcomeUnknown
		errors.As(err, &code)
		b.errors[code.Error()]++
		ms = neverMS
	}
	if op.IsRead() {
		b.reads = append(b.reads, ms)
	} else {
		b.writes = append(b.writes, ms)
	}
}
