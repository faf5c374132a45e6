//go:build known

package test

import (
	"os"
	"strings"
	"testing"

	"ledgerline/client"
)

// The file is from a recovery that is long past, and the administrator's certificate is kept elsewhere.
func TestAnOldRecoveryAndAMissingCertificateLiftNoGuard(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.must(os.WriteFile(f.path("deployment", f.Status().Name+".recovered"), nil, 0o600))
	f.rehost("b", 1)
	f.rehost("c", 2)
	printed, err := f.tryDeploy()
	if err == nil || !strings.Contains(printed, "one machine at a time") {
		t.Fatalf("the guard does not hold in the first place (%v):\n%s", err, printed)
	}

	config, err := client.LoadConfig(f.path("deployment", "client.toml"))
	f.must(err)
	f.must(os.Rename(config.Certificate, f.path("elsewhere")))
	printed, err = f.tryDeploy()
	f.must(os.Rename(f.path("elsewhere"), config.Certificate))
	if err == nil {
		t.Errorf("deploy replaced two monitors of a cell that serves:\n%s", printed)
	}
}
