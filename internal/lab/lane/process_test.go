package lane

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func runShell(t *testing.T, limit time.Duration, script ...string) Exit {
	cores, err := Usable()
	if err != nil {
		t.Fatal(err)
	}
	return cores.Run(t.Context(), Process{Words: append([]string{"sh", "-c"}, script...), Limit: limit})
}

func TestAProcessThatHangsIsStopped(t *testing.T) {
	exit := runShell(t, 100*time.Millisecond, "sleep 86400")
	if exit.Err == nil || !strings.Contains(exit.Err.Error(), "stopped after 100ms") {
		t.Errorf("it ended with %v", exit.Err)
	}
}

func TestAProcessLeavesNoChildAndNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	err := syscall.Mkfifo(path, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	exit := runShell(t, time.Hour, `exec 3>"$0"; sleep 600 & mktemp`, path)
	_, err = os.Stat(filepath.Dir(exit.Printed))
	if exit.Err != nil || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it ended with %v, and looking for the folder of %q gave %v", exit.Err, exit.Printed, err)
	}
	unbounded := pipe.SetReadDeadline(time.Now().Add(time.Minute))
	_, err = io.ReadAll(pipe)
	if err != nil || unbounded != nil {
		t.Errorf("the child still holds the pipe: %v", errors.Join(err, unbounded))
	}
}
