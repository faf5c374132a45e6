//go:build known

package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/meta"
)

func TestOneUserCannotUseUpTheRoomOfAll(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	ada, mallory := c.user("ada", 1000), c.user("mallory", 1666)
	leaveFree(t, disk, disk, smallDiskBytes/3)
	value := make([]byte, meta.MaxXattrValue)
	for i := range smallDiskBytes / meta.MaxXattrValue {
		file := fmt.Sprint(i)
		rand.Read(value)
		_, err := mallory.try(fileRequest(file, 1))
		if err == nil {
			_, err = mallory.try(meta.Request{Op: meta.OpSetXattr, Path: file, Name: "user.a", Value: string(value)})
		}
		if err == nil {
			continue
		}
		_, refusal := ada.try(fileRequest("ada"+file, 1))
		if errors.Is(refusal, meta.Overloaded) && isShortOfSpace(c.Status()) {
			t.Fatal("one user's attributes leave no room for another's files")
		}
		if errors.Is(err, meta.NoSpace) {
			return
		}
	}
}

func TestALiarBesideLargeStoresMakesNoCellShortOfSpace(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	// These stand for what the honest executors have stored.
	for _, id := range []string{"e2", "e3"} {
		occupy(t, filepath.Join(c.Status().Node(id).Dir, "stored"), smallDiskBytes/10)
	}
	leaveFree(t, disk, c.Status().Node("e1").Dir, smallDiskBytes/6)
	if holdsWithin(30*time.Second, func() bool { return isShortOfSpace(c.Status()) }) {
		t.Error("one executor's folder has made the cell refuse")
	}
}
