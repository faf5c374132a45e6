package s3_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/input/s3key"
	"ledgerline/internal/lab/celltest"
)

func startUp(t *testing.T, dir string) (stop func()) {
	up := program("ledgerline", "up", "--s3", "--dir", dir, "--standbys", "1", "--executor-memory", "256MiB")
	up.Stderr = t.Output()
	awaitReady(up)
	stop = func() {
		up.Process.Signal(syscall.SIGTERM)
		up.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestUpServesBoto3AndRcloneAndKeepsItsKey(t *testing.T) {
	syscall.Umask(0o022)
	dir := t.TempDir()
	t.Cleanup(func() { celltest.KeepLogs(t, dir) })
	variables := filepath.Join(dir, "cell", s3key.FileName)
	stop := startUp(t, filepath.Dir(variables))
	first := must(s3key.Read(variables))
	run := func(script string, phrases ...string) {
		t.Helper()
		command := exec.Command("bash", "-ec", script)
		command.Dir = dir
		command.Env = append(strings.Fields(string(must(os.ReadFile(variables)))),
			"PATH="+programs+":"+os.Getenv("PATH"), "HOME="+dir, "REPO="+filepath.Dir(programs), "AWS_EC2_METADATA_DISABLED=true", "LEDGERLINE_CONFIG=cell/client.toml",
			"RCLONE_CONFIG_CELL_TYPE=s3", "RCLONE_CONFIG_CELL_PROVIDER=Other", "RCLONE_CONFIG_CELL_ACCESS_KEY_ID="+first.ID, "RCLONE_CONFIG_CELL_SECRET_ACCESS_KEY="+first.Secret,
			"RCLONE_CONFIG_CELL_ENDPOINT="+must(s3key.Read(variables)).Endpoint)
		printed, err := command.CombinedOutput()
		for _, phrase := range phrases {
			if err == nil && !strings.Contains(string(printed), phrase) {
				err = fmt.Errorf("%q is missing", phrase)
			}
		}
		if err != nil {
			t.Fatalf("%v:\n%s", err, printed)
		}
	}
	run(`/usr/bin/python3 "$REPO/examples/boto3/main.py"`, "All were in favour.", "refused: AccessDenied")
	run(`
		mkdir -p "tree/a b"
		head -c 6000000 /dev/urandom >"tree/a b/c+d"
		echo text >tree/e
		rclone sync --s3-upload-cutoff 5M tree cell:copy
		ledgerline get /copy fetched
		diff -r tree fetched`)
	stop()
	startUp(t, filepath.Dir(variables))
	run(`rclone check --download tree cell:copy; rclone purge cell:copy`, "2 matching files")
}
