//go:build known

package test

import (
	"path/filepath"
	"testing"
	"time"
)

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
