package monitor

import (
	"os"
	"time"
)

// These choose the designs that journal/reads-outside-the-log.md compares.
var (
	confirmFirst = os.Getenv("LEDGERLINE_TRIAL_CONFIRM_FIRST") != ""
	twoSeats     = os.Getenv("LEDGERLINE_TRIAL_TWO_SEATS") != ""
	readsInLog   = os.Getenv("LEDGERLINE_TRIAL_READS_IN_LOG") != ""
	askAll       = os.Getenv("LEDGERLINE_TRIAL_ASK_ALL") != ""
	trialGap     = func() time.Duration {
		gap, err := time.ParseDuration(os.Getenv("LEDGERLINE_TRIAL_GAP"))
		if err != nil {
			return readGap
		}
		return gap
	}()
)
