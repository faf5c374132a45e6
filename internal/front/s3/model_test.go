package s3_test

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client/archive"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	model "ledgerline/internal/lab/s3model"
	"ledgerline/meta"
)

var (
	histories = flag.Int("histories", 60, "how many histories to check")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first history")
)

const (
	minPart         = 5 << 20
	clients         = 3
	callsEach       = 20
	historiesAtOnce = 4
	// killEvery is in histories, so that a slow machine has no more calls without an answer than a fast one.
	killEvery = 3
)

func TestHistoriesMatchTheModelThroughKillsALiarAndCollections(t *testing.T) {
	s := newSite(t)
	mounts := map[model.User]string{model.Alice: s.mount("alices"), model.Bob: s.mount("bobs")}
	syscall.Umask(0) // the mount's files take their bucket's bits
	defer syscall.Umask(0o022)
	kills := make(chan int, 1)
	faults, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() {
		for i := range kills {
			s.fronts[i%len(s.fronts)].replace()
		}
	})
	background.Go(func() { s.collectAndVerify(faults) })
	var calls, unanswered atomic.Int64
	var running errgroup.Group
	running.SetLimit(historiesAtOnce)
	for i := range *histories {
		if i == *histories/3 {
			must(s.cell.Inject(ctx, cell.Fault{Setting: fault.Setting{Kind: cell.Lie}, Target: "active"}))
		}
		if i%killEvery == killEvery-1 {
			kills <- i / killEvery
		}
		running.Go(func() error {
			seed := *firstSeed + i
			d := &driver{site: s, mounts: mounts, prefix: fmt.Sprintf("h%d-", seed)}
			d.makeWorld()
			history := model.Run(ctx, d, model.NewGenerator(uint64(seed), d.prefix, minPart), clients, callsEach)
			for _, call := range history {
				calls.Add(1)
				if call.Answer.Code == model.Unknown {
					unanswered.Add(1)
				}
			}
			err := model.Check(d.world, history, 5*time.Minute)
			if err != nil {
				t.Errorf("seed %d: %.800v\n%s", seed, err, show(history))
			}
			return nil
		})
	}
	running.Wait()
	close(kills)
	stop()
	background.Wait()
	ejections := len(s.cell.Account().Ejections)
	t.Logf("%d calls, %d without an answer; %d ejections", calls.Load(), unanswered.Load(), ejections)
	if unanswered.Load() > calls.Load()/5 {
		t.Errorf("%d of %d calls had no answer, and the model allows those nearly anything", unanswered.Load(), calls.Load())
	}
	printed, err := s.ledgerline("verify", "/") // it fails for the partial files that kills have left in vaults
	if !strings.Contains(printed, "; 0 bad") || strings.Contains(printed, archive.UploadPrefix) {
		t.Errorf("verify: %v\n%s", err, printed)
	}
}

func show(history []model.Call) (text string) {
	emptyFields := regexp.MustCompile(`\w+:(false|0|\[\]|0\.\.0)? `)
	for _, call := range history {
		line := fmt.Sprintf("[%d, %d] %+v -> %+v\n", call.Begin, call.End, call.Op, call.Answer)
		text += emptyFields.ReplaceAllString(strings.ReplaceAll(line, strings.Repeat(".", minPart), "..."), "")
	}
	return text
}

// collectAndVerify goes on until ctx ends. Either may fail on a tree that never rests, so the histories and the last verification judge them.
func (s *site) collectAndVerify(ctx context.Context) {
	for ctx.Err() == nil {
		s.ledgerline("collect")
		s.ledgerline("verify", "/")
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func (d *driver) makeWorld() {
	d.world = model.NewWorld(d.prefix, minPart)
	var making sync.WaitGroup
	for name, b := range d.world.Buckets {
		making.Go(func() { d.makeBucket(name, b) })
	}
	making.Wait()
}

// makeBucket does as an operator would with `mkdir`, `xattr` and `vault`.
func (s *site) makeBucket(name string, b model.Bucket) {
	owner := &meta.User{UID: uids[b.Owner], GID: uids[b.Owner]}
	must(s.admin.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: name, Mode: modeOf(b.Access), As: owner}))
	switch {
	case b.Vault:
		must(s.admin.MakeVault(ctx, name, meta.RetainMode(b.Mode), time.Duration(b.Days)*24*time.Hour, time.Duration(b.Settle)*time.Millisecond))
	case b.Lock:
		must(s.admin.SetXattr(ctx, name, "user.s3.lock", fmt.Sprintf("mode=%d days=%d years=0", b.Mode, b.Days)))
	}
	if b.Exempt != "" {
		must(s.admin.SetXattr(ctx, name, "user.s3.exempt", b.Exempt))
	}
}
