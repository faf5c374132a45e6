package archive

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// The limit is the whole process's, so the test runs again in one of its own.
func TestTreesAreCopiedAndVerifiedWithFewDescriptors(t *testing.T) {
	const alone = "LEDGERLINE_TEST_ALONE"
	if os.Getenv(alone) == "" {
		cmd := exec.CommandContext(t.Context(), must(os.Executable()), "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), alone+"=1")
		out, err := cmd.CombinedOutput()
		if err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
			t.Fatalf("%v: %.2000s", err, out)
		}
		return
	}
	r := newRig(t)
	r.shell("mkdir -p t/{1..40}; for i in {1..40}; do echo $i > t/$i/f; echo $i > t/f$i; done")
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: 64}))
	r.equal("put", r.put("t", "/t").Copied, uint64(80))
	r.equal("get", r.get("/t", "back").Copied, uint64(80))
	found, _, err := r.verify(Verification{}, "/t")
	must(0, err)
	r.equal("findings", found, []string(nil))
	r.failed(nil)
	r.sameTrees("t", "back")
}
