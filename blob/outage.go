package blob

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrAway says that the store as a whole did not answer, or is no longer the cluster's. That says nothing of any blob.
var ErrAway = errors.New("the store is away")

const (
	// witnessedReads is how often a read is repeated while the store keeps coming and going.
	witnessedReads = 3
	// pingGap is far shorter than an outage that uses up a read's tries.
	pingGap = 100 * time.Millisecond
)

// readOrBlame fails with ErrAway if a read's failure may not be its object's own. It is that only
// if the bytes came and were wrong, or if it happens again while the store answers for another object throughout.
func (s *Store) readOrBlame(ctx context.Context, inode uint64, read func() error) error {
	err := read()
	for tries, witnessed := 0, false; err != nil && ctx.Err() == nil && !errors.Is(err, ErrNoAnswer); tries++ {
		_, away := s.checkEdition(ctx, inode)
		switch {
		case errors.Is(away, ErrNoAnswer):
			return away
		case away != nil:
			return fmt.Errorf("%w: %w", ErrAway, away)
		case witnessed || errors.Is(err, ErrCorrupt):
			return err
		case tries == witnessedReads:
			return fmt.Errorf("%w again and again: %v", ErrAway, err)
		}
		witnessed = s.answersDuring(ctx, func() { err = read() })
	}
	return err
}

// answersDuring reports whether the store gave its marker at the first try each time, from before a call until after it.
func (s *Store) answersDuring(ctx context.Context, call func()) bool {
	answers := func() bool {
		_, err := s.pinged.ask(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.ping(ctx, markerOf(s.cluster, s.id)) })
		return err == nil
	}
	steady, done := answers(), make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	for ended := false; steady && !ended; {
		began := time.Now()
		select {
		case <-done:
			ended = true
		case <-time.After(pingGap):
		}
		steady = time.Since(began) < stallTime/3 && answers() // a process that was stopped has witnessed nothing
	}
	<-done
	return steady
}

// IsSilence reports whether an error of Check or Repair says nothing of the blob.
func IsSilence(err error) bool { return errors.Is(err, ErrAway) || errors.Is(err, ErrNoAnswer) }
