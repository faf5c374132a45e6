// Package celltest builds the programs that tests on real processes run, and keeps the logs of such a test if it fails.
package celltest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Variable is the environment variable that names the folder for the logs of
// failed tests. Without it they go to ledgerline-failures-UID in the temporary folder.
const Variable = "LEDGERLINE_FAILURES"

// Failures returns the folder for the logs of failed tests, which may not exist yet.
func Failures() string {
	return cmp.Or(os.Getenv(Variable), filepath.Join(os.TempDir(), fmt.Sprint("ledgerline-failures-", os.Geteuid())))
}

// KeepLogs does nothing unless the test has failed. Then it copies all that lies in
// a folder named "logs", be that dir or any below it, to a new folder that it names.
func KeepLogs(t testing.TB, dir string) {
	t.Helper()
	if !t.Failed() {
		return
	}
	kept, err := copyLogs(dir, strings.ReplaceAll(t.Name(), "/", "-"))
	if err != nil {
		t.Logf("not all the logs could be kept: %v", err)
	}
	t.Logf("the logs are in %s", kept)
}

func copyLogs(dir, name string) (kept string, err error) {
	failures := Failures()
	err = os.MkdirAll(failures, 0o777)
	if err != nil {
		return "", err
	}
	kept, err = os.MkdirTemp(failures, name+"-")
	if err != nil {
		return "", err
	}
	var failed error
	// A folder that cannot be read is no reason to leave out the others.
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || entry.Name() != "logs" {
			return nil
		}
		failed = errors.Join(failed, os.CopyFS(filepath.Join(kept, strings.TrimPrefix(path, dir)), os.DirFS(path)))
		return fs.SkipDir
	})
	return kept, errors.Join(err, failed)
}
