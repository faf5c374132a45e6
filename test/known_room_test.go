//go:build known

package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

// leaveFree fills the disk from a file in a folder.
func leaveFree(t *testing.T, disk, folder string, bytes int64) {
	occupy(t, filepath.Join(folder, "filler"), freeBytesOf(t, disk)-bytes)
}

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

// To use up the reserve so would take tens of thousands of files. So this asks whether anything refuses the first.
func TestLocatorsCannotUseUpTheReserve(t *testing.T) {
	const files = 1000
	c, disk := startCellOnASmallDisk(t)
	mallory := c.user("mallory", 1666)
	setUp(t, sendPipelined(patientContext(t), mallory.Go, files, 8, func(i int) meta.Request { return fileRequest(fmt.Sprint(i), 1) }))
	leaveFree(t, disk, disk, smallDiskBytes/8)
	if !holdsWithin(time.Minute, func() bool { return isShortOfSpace(c.Status()) }) {
		t.Fatal("the test could not be set up: the disk is never short")
	}
	locator := strings.Repeat("x", meta.MaxLocator)
	err := sendPipelined(patientContext(t), mallory.Go, files, 8, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSetAttr, Path: fmt.Sprint(i), Set: meta.SetContent, Size: 1, Digest: meta.Digest{2}, Value: locator}
	})
	if err == nil {
		t.Errorf("%d KiB of locators were taken from the reserve", files*meta.MaxLocator>>10)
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
