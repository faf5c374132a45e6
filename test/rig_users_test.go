package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
)

// smallCell is the least cell that votes three ways.
var smallCell = []string{"--standbys", "0", "--variants", "pebble,bolt,sqlite"}

// cellUser is one certificate's holder.
type cellUser struct {
	*client.Client
	t      *testing.T
	config string
}

func setUp(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal("the test could not be set up: ", err)
	}
}

func patientContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func dialAs(t *testing.T, path string, gateway int) *cellUser {
	t.Helper()
	config, err := client.LoadConfig(path)
	setUp(t, err)
	c, err := client.Dial(patientContext(t), config, client.Options{Gateway: gateway})
	setUp(t, err)
	t.Cleanup(c.Close)
	return &cellUser{c, t, path}
}

// runAs runs a command of ledgerline's with a client's configuration.
func runAs(config string, args ...string) (string, error) {
	command := exec.Command(filepath.Join(programs, "ledgerline"), args...)
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+config)
	printed, err := command.CombinedOutput()
	return strings.TrimSpace(string(printed)), err
}

// run is a command that must succeed.
func (u *cellUser) run(args ...string) string {
	u.t.Helper()
	printed, err := runAs(u.config, args...)
	if err != nil {
		u.t.Fatalf("the test could not be set up: ledgerline %s: %v: %s", strings.Join(args, " "), err, printed)
	}
	return printed
}

// holdsWithin reports whether a condition came true in time.
func holdsWithin(limit time.Duration, condition func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}
