package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

const smallDiskBytes = 640 << 20

func startCellOnASmallDisk(t *testing.T) (c *cellOfUsers, disk string) {
	disk = t.TempDir()
	mountSmallDisk(t, disk)
	return startCellOfUsersWith(t, cell.Options{Dir: disk, Args: smallCell}), disk
}

func mountSmallDisk(t *testing.T, disk string) {
	if err := syscall.Mount("small", disk, "tmpfs", 0, fmt.Sprint("mode=755,size=", smallDiskBytes)); err != nil {
		t.Skip("this test needs the right to mount: ", err)
	}
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
}

func freeBytesOf(t *testing.T, disk string) int64 {
	var space syscall.Statfs_t
	setUp(t, syscall.Statfs(disk, &space))
	return int64(space.Bavail) * int64(space.Bsize)
}

func occupy(t *testing.T, path string, bytes int64) {
	file, err := os.Create(path)
	setUp(t, err)
	defer file.Close()
	setUp(t, syscall.Fallocate(int(file.Fd()), 0, 0, bytes))
}

func isShortOfSpace(s cell.Status) bool {
	return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "short of space") })
}

func TestALiarsFolderMakesNoCellShortOfSpace(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	user := c.user("ada", 1000)
	// That is within the reserve, and too much room for confinement to end the liar.
	occupy(t, filepath.Join(c.Status().Node("e1").Dir, "junk"), freeBytesOf(t, disk)-smallDiskBytes/6)
	time.Sleep(2 * time.Second)
	accepted := holdsWithin(20*time.Second, func() bool {
		_, err := user.try(fileRequest("new", 1))
		return err == nil || errors.Is(err, meta.Exists)
	})
	if !accepted {
		t.Errorf("a user is refused: %v", c.Status().Alarms)
	}
}

func TestOneUserCannotFillTheDisks(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	mallory := c.user("mallory", 1000)
	session := mallory.session(time.Minute)

	// She goes on for as long as anything is accepted, from her or from an administrator who acts for her, as a shared mount does.
	// Her own share of the room would stop her before the reserve, so each time it does she gets a file of another uid's to fill.
	began := time.Now()
	value := make([]byte, meta.MaxXattrValue)
	for i, tries, acceptedAt := 0, 0, began; time.Since(acceptedAt) < 3*time.Second || !isShortOfSpace(c.Status()); tries++ {
		rand.Read(value)
		file := fmt.Sprint(i / meta.MaxXattrs)
		request := meta.Request{Op: meta.OpSetXattr, Path: file, Name: fmt.Sprint("user.", i), Value: string(value)}
		if i%meta.MaxXattrs == 0 {
			request = fileRequest(file, 1)
		}
		sender := mallory
		if tries%2 == 1 {
			sender = c.admin
			request.As = &meta.User{UID: 1000, GID: 1000}
		}
		if request.Op == meta.OpCreate && i > 0 {
			sender = c.admin
			request.Mode, request.As = 0o666, &meta.User{UID: uint32(2000 + i)}
		}
		if _, err := sender.try(request); err == nil || errors.Is(err, meta.Exists) {
			i++
			acceptedAt = time.Now()
		} else if errors.Is(err, meta.NoSpace) {
			i += meta.MaxXattrs - i%meta.MaxXattrs
		} else {
			time.Sleep(10 * time.Millisecond)
		}
		if free := freeBytesOf(t, disk); free < smallDiskBytes/50 || time.Since(began) > 5*time.Minute {
			t.Fatalf("nothing stopped one user, who has left %d MiB free after %d writes", free>>20, i)
		}
	}

	c.admin.mkdir("operator", 0o755)
	mallory.do(meta.Request{Op: meta.OpKeepAlive, Session: session.ID()})
	mallory.do(meta.Request{Op: meta.OpUnlink, Path: "0"})

	setUp(t, syscall.Mount("small", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", 2*smallDiskBytes)))
	recovered := holdsWithin(time.Minute, func() bool {
		_, err := mallory.try(fileRequest("more", 1))
		return (err == nil || errors.Is(err, meta.Exists)) && !isShortOfSpace(c.Status()) && c.Status().Whole()
	})
	if !recovered {
		t.Error("the cell still refuses or is not whole, although it has room again")
	}
}

// leaveFree fills the disk from a new file in a folder.
func leaveFree(t *testing.T, disk, folder string, bytes int64) {
	occupy(t, filepath.Join(folder, fmt.Sprint("filler-", bytes)), freeBytesOf(t, disk)-bytes)
}

// To use up the reserve would take tens of thousands of files. So this asks whether the first of each kind of write is refused.
func TestNoWriteOfAUserUsesUpTheReserve(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	mallory := c.user("mallory", 1666)
	for _, name := range []string{"a", "b", "c"} {
		mallory.do(fileRequest(name, 1))
	}
	awaitRefusal := func(harmless meta.Request, alarm string) {
		refused := holdsWithin(time.Minute, func() bool {
			_, err := mallory.try(harmless)
			return errors.Is(err, meta.Overloaded) && strings.Contains(strings.Join(c.Status().Alarms, " "), alarm)
		})
		if !refused {
			t.Fatalf("%v is not refused while the disks are %s", harmless.Op, alarm)
		}
	}

	leaveFree(t, disk, disk, smallDiskBytes/5)
	awaitRefusal(fileRequest("a", 1), "short of space")
	session := mallory.session(time.Minute)
	for _, request := range []meta.Request{
		{Op: meta.OpSetAttr, Path: "a", Set: meta.SetContent, Size: 1, Digest: meta.Digest{2}, Value: strings.Repeat("x", meta.MaxLocator)},
		{Op: meta.OpSetAttr, Path: "a", Set: meta.SetMode, Mode: 0o600},
		{Op: meta.OpRename, Path: "a", ToPath: strings.Repeat("n", meta.MaxName)},
		{Op: meta.OpWatch},
	} {
		_, err := mallory.try(request)
		if !errors.Is(err, meta.Overloaded) {
			t.Errorf("%v gave %v while the disks are short", request.Op, err)
		}
	}
	mallory.do(meta.Request{Op: meta.OpUnlink, Path: "b"})

	leaveFree(t, disk, disk, smallDiskBytes/9)
	awaitRefusal(meta.Request{Op: meta.OpUnlink, Path: "b"}, "nearly full")
	mallory.do(meta.Request{Op: meta.OpStat, Path: "c"})
	mallory.do(meta.Request{Op: meta.OpKeepAlive, Session: session.ID()})
	for _, request := range []meta.Request{fileRequest("d", 1), {Op: meta.OpSetXattr, Path: "c", Name: "user.bulk", Value: "x"}} {
		_, err := c.admin.try(request)
		if !errors.Is(err, meta.Overloaded) {
			t.Errorf("an administrator's %v gave %v while the disks are nearly full", request.Op, err)
		}
	}
	c.admin.do(meta.Request{Op: meta.OpUnlink, Path: "c"})
}

// A removal takes room until its record is dropped from the trash.
func TestRemovalsLeaveRoomToDropTheTrash(t *testing.T) {
	c, disk := startCellOnASmallDisk(t)
	for _, name := range []string{"a", "b"} {
		c.admin.do(fileRequest(name, 1))
	}
	c.admin.do(meta.Request{Op: meta.OpUnlink, Path: "a"})
	leaveFree(t, disk, disk, smallDiskBytes/20)
	refused := holdsWithin(time.Minute, func() bool {
		_, err := c.admin.try(meta.Request{Op: meta.OpUnlink, Path: "a"})
		return errors.Is(err, meta.Overloaded) && strings.Contains(strings.Join(c.Status().Alarms, " "), "drop the trash")
	})
	if !refused {
		t.Fatalf("removals go on while the disks are all but full: %v", c.Status().Alarms)
	}
	trash := c.admin.do(meta.Request{Op: meta.OpTrash}).Trash
	c.admin.do(*trash[0].Request(meta.OpDropTrash))
	c.admin.do(meta.Request{Op: meta.OpSetXattr, Name: meta.ShownXattrPrefix + "dropped", Value: "{}"})

	setUp(t, syscall.Mount("small", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", smallDiskBytes+smallDiskBytes/20)))
	removed := holdsWithin(time.Minute, func() bool {
		_, err := c.admin.try(meta.Request{Op: meta.OpUnlink, Path: "b"})
		return err == nil || errors.Is(err, meta.NotFound)
	})
	if !removed {
		t.Errorf("removals are still refused: %v", c.Status().Alarms)
	}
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
		if errors.Is(refusal, meta.NoSpace) || errors.Is(refusal, meta.Overloaded) && isShortOfSpace(c.Status()) {
			t.Fatal("one user's attributes leave no room for another's files")
		}
		if errors.Is(err, meta.NoSpace) {
			return
		}
	}
}
