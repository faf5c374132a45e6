package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// Each step of Undelete looks at what is there before it writes, as a resumed run must. So any step can simply be repeated.

const (
	// firstRaceRest is doubled each time that a step is foiled, so that two runs which meet on one name soon part.
	firstRaceRest = 50 * time.Millisecond
	// outageTime is how long a step is repeated once an outage has first cut it short.
	outageTime = 20 * time.Second
	outageRest = 500 * time.Millisecond
)

var errDirectoryGone = fmt.Errorf("%w: its directory was removed meanwhile", meta.NotFound)

func (u *undeleter) startPatiently(e *placing, task func() error, finally func()) {
	u.start(e, func() error { return u.outlast(task) }, finally)
}

// outlast repeats a step after an outage. A Bulk does that only for a request which is known to have had no effect.
func (u *undeleter) outlast(step func() error) error {
	err := step()
	for began := time.Now(); client.IsOutage(err) && time.Since(began) < outageTime; {
		stopped := u.rest(outageRest)
		if stopped != nil {
			break
		}
		err = step()
	}
	return err
}

// untilUndisturbed repeats a step that another worker or run has foiled.
func (u *undeleter) untilUndisturbed(step func(looks int) error) error {
	for looks := 0; ; looks++ {
		err := step(looks)
		if !isFoiled(err) || looks == maxLooks {
			return err
		}
		err = u.rest(rand.N(firstRaceRest << looks))
		if err != nil {
			return err
		}
	}
}

func isFoiled(err error) bool {
	races := []error{errOvertaken, errPartialGone, meta.VersionMismatch, meta.NotFound}
	return err == meta.Exists || err != errDirectoryGone && slices.ContainsFunc(races, func(race error) bool { return errors.Is(err, race) })
}

func (u *undeleter) rest(d time.Duration) error {
	select {
	case <-time.After(d):
	case <-u.ctx.Done():
	}
	return u.ctx.Err()
}
