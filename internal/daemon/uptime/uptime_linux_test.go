package uptime

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// A time namespace makes it seem that the machine has been suspended for twenty years.
func TestTheClockCountsASuspension(t *testing.T) {
	const inside, suspended = "UPTIME_TEST_INSIDE", 630_720_000 * time.Second
	if os.Getenv(inside) != "" {
		if now := Now(); now < suspended {
			t.Errorf("the clock reads %v", now)
		}
		return
	}
	afterSuspension := func(args ...string) ([]byte, error) {
		command := exec.Command("unshare", append([]string{"--fork", "--time", "--boottime", "630720000"}, args...)...)
		command.Env = append(os.Environ(), inside+"=1")
		return command.CombinedOutput()
	}
	if printed, err := afterSuspension("true"); err != nil {
		t.Skipf("no time namespace can be made: %v: %s", err, printed)
	}
	if printed, err := afterSuspension(os.Args[0], "-test.run", t.Name()); err != nil {
		t.Errorf("%v: %s", err, printed)
	}
}
