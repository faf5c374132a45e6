package warden

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// talk runs a program that writes far more than a pipe holds, as spawn would run a node.
func talk(t *testing.T, w *Warden) {
	t.Helper()
	log := w.openLog("node")
	command := exec.CommandContext(t.Context(), "head", "-c", "4000000", "/dev/zero")
	command.Stdout = log
	ended := make(chan error, 1)
	go func() {
		err := command.Run()
		log.Close()
		ended <- err
	}()
	select {
	case err := <-ended:
		if err != nil {
			t.Fatalf("the log ended its node: %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the log holds up its node")
	}
}

// withLog returns a warden whose log "node" is whatever create makes at its path.
func withLog(t *testing.T, create func(path string) error) (w *Warden, path string) {
	w = &Warden{dir: t.TempDir()}
	path = w.path("logs", "node.log")
	err := os.Mkdir(filepath.Dir(path), 0o700)
	if err == nil {
		err = create(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return w, path
}

func onAFullDisk(path string) error { return os.Symlink("/dev/full", path) }

func TestANodeOutlivesTheFullDiskOfItsLog(t *testing.T) {
	w, _ := withLog(t, onAFullDisk)
	talk(t, w)
}

func TestANodeDoesNotWaitForALogThatHangs(t *testing.T) {
	w, _ := withLog(t, func(path string) error { return unix.Mkfifo(path, 0o600) })
	talk(t, w)
}

func TestALogSaysWhatItDroppedOnceThereIsRoom(t *testing.T) {
	disk := &fillingDisk{isFull: true}
	log := &textLog{file: disk}
	<-log.add([]byte("lost\n"))
	disk.isFull = false
	<-log.add([]byte("kept\n"))
	if got := disk.String(); !strings.Contains(got, "\n5 bytes are missing") || !strings.HasSuffix(got, "\nkept\n") {
		t.Errorf("the log has %q", got)
	}
}

type fillingDisk struct {
	strings.Builder
	isFull bool
}

func (d *fillingDisk) Write(text []byte) (int, error) {
	if d.isFull {
		return 0, unix.ENOSPC
	}
	return d.Builder.Write(text)
}

func (d *fillingDisk) Close() error { return nil }
