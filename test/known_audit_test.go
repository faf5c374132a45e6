//go:build known

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAUsersClientOfTheLastReleaseSaysWhyItIsRefused(t *testing.T) {
	older, err := release6()
	setUp(t, err)
	c := startCellOfUsers(t, smallCell...)
	c.admin.run("audit", "start")
	command := exec.CommandContext(patientContext(t), filepath.Join(older, "ledgerline"), "ls", "/")
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+c.issue("ada", "--uid", "1000", "--gid", "1000"))
	printed, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "audit log") {
		t.Errorf("it gives %v: %s", err, printed)
	}
}
