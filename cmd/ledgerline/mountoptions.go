package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
)

const mountOptionNames = "ro, rw, noexec, exec, sync, async, cache=TIME, store=ADDRESS, log=FILE, env.NAME=VALUE"

var (
	// mountOption matches one of a list. A comma within quotes does not end it.
	mountOption = regexp.MustCompile(`("[^"]*"|[^,])+`)
	// idleOption matches the names that are for mount(8) or systemd, ask for what always holds, or are about the atime, which no read changes.
	idleOption = regexp.MustCompile(`^(defaults|(no)?auto|nofail|_netdev|(no)?(users?|owner|group)|comment|[xX]-.*|nosuid|nodev|ignore-syncfs|(no)?(|dir|rel|strict)atime|(no)?lazytime)$`)
)

// applyOptions lets a later option override an earlier one, as mount(8) does.
func (m *mounter) applyOptions() error {
	for _, option := range mountOption.FindAllString(strings.Join(m.options, ","), -1) {
		name, value, hasValue := strings.Cut(option, "=")
		err := m.applyOption(name, strings.Trim(value, `"`), hasValue)
		if err != nil {
			return fmt.Errorf("the option %q: %w", name, err)
		}
	}
	return nil
}

func (m *mounter) applyOption(name, value string, hasValue bool) (err error) {
	variable, isVariable := strings.CutPrefix(name, "env.")
	switch {
	case !hasValue && (name == "ro" || name == "rw"):
		m.readOnly = name == "ro"
	case !hasValue && (name == "noexec" || name == "exec"):
		m.noExec = name == "noexec"
	case !hasValue && (name == "sync" || name == "async"):
		m.sync = name == "sync"
	case hasValue && (name == "cache" || name == "store"):
		err = m.flags.Set(name, value)
	case hasValue && name == "log":
		m.log, err = os.OpenFile(value, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	case hasValue && isVariable:
		err = os.Setenv(variable, value)
	case !m.sloppy && !idleOption.MatchString(name):
		err = errors.New("it is not one of " + mountOptionNames)
	}
	return err
}
