package confine

import (
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// The shares that may be missing, as an operator reads them.
const (
	sharesNotAsked = "equal shares of the processor (needs --equal-shares)"
	sharesNotKnown = "equal shares of the processor (needs Linux's autogroups, and the root of cgroup v1's cpu)"
)

// MissingShares says why one program can take the processor from its neighbours, if
// it can, given that each has a session of its own or that none has.
//
// Linux can divide a busy processor equally among sessions, however many threads
// each keeps running. That is a weight and no cap, and it needs no rights.
func MissingShares(ownSessions bool) []string {
	switch {
	case !ownSessions:
		return []string{sharesNotAsked}
	case !sessionsAreWeighed():
		return []string{sharesNotKnown}
	}
	return nil
}

// sessionsAreWeighed says no when in doubt. The kernel ignores the sessions of
// processes in any control group for the processor but the root.
func sessionsAreWeighed() bool {
	enabled, _ := os.ReadFile("/proc/sys/kernel/sched_autogroup_enabled")
	// A container's group looks like the root, but only the true one has this file.
	_, notRoot := os.Stat("/sys/fs/cgroup/cpu/release_agent")
	self, err := procfs.Self()
	if strings.TrimSpace(string(enabled)) != "1" || notRoot != nil || err != nil {
		return false
	}
	groups, _ := self.Cgroups()
	return slices.ContainsFunc(groups, func(g procfs.Cgroup) bool { return g.Path == "/" && slices.Contains(g.Controllers, "cpu") })
}
