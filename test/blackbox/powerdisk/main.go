// Powerdisk is a disk with a volatile write cache, kept in memory. It shows the disk as the file "image"
// in a folder, for a loop device. It takes one order a line, and answers each with a line:
//
//	hang   no flush returns, so the cache fills
//	cut    whoever has the image open gets only errors from now on, and a random part of the cache is lost
//
// A shutdown of ext4 drops only the page cache. This also loses what was written out and not flushed.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const blockBytes = 4096

type disk struct {
	fs.Inode
	// cheat is how long the disk only pretends to flush.
	cheat time.Duration

	mu      sync.Mutex
	resumed sync.Cond
	bytes   []byte
	// flushed has the durable contents of each block that is in the cache.
	flushed   map[int64][]byte
	flushedAt time.Time
	isHung    bool
	// boot counts the cuts. It is also the handle of an open image.
	boot int
}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(len(d.bytes))
	out.SetTimeout(time.Hour)
	return 0
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.boot, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

// powered does an act, unless the power has been cut since the image was opened.
func (d *disk) powered(image fs.FileHandle, act func()) syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	if image != d.boot {
		return syscall.EIO
	}
	act()
	return 0
}

func (d *disk) Read(_ context.Context, image fs.FileHandle, p []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	errno := d.powered(image, func() { p = p[:copy(p, d.bytes[at:])] })
	return fuse.ReadResultData(p), errno
}

func (d *disk) Write(_ context.Context, image fs.FileHandle, p []byte, at int64) (uint32, syscall.Errno) {
	return uint32(len(p)), d.powered(image, func() {
		for block := at - at%blockBytes; block < at+int64(len(p)); block += blockBytes {
			if d.flushed[block] == nil {
				d.flushed[block] = slices.Clone(d.bytes[block : block+blockBytes])
			}
		}
		copy(d.bytes[at:], p)
	})
}

func (d *disk) Fsync(_ context.Context, image fs.FileHandle, _ uint32) syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.isHung {
		d.resumed.Wait()
	}
	if image != d.boot {
		return syscall.EIO
	}
	if time.Since(d.flushedAt) >= d.cheat {
		d.flushed, d.flushedAt = map[int64][]byte{}, time.Now()
	}
	return 0
}

func (d *disk) obey(order string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if order == "hang" {
		d.isHung = true
		return "hung"
	}
	share, lost, cached := []float64{0.05, 0.5, 0.5, 1}[rand.IntN(4)], 0, len(d.flushed)
	for block, durable := range d.flushed {
		if d.cheat > 0 || rand.Float64() < share { // a cheat loses all, so that the file system stays sound
			copy(d.bytes[block:], durable)
			lost++
		}
	}
	d.flushed, d.isHung = map[int64][]byte{}, false
	d.boot++
	d.resumed.Broadcast()
	return fmt.Sprintf("%d of %d", lost, cached)
}

func main() {
	d := &disk{flushed: map[int64][]byte{}}
	d.resumed.L = &d.mu
	gibibytes := flag.Int("gib", 4, "the disk's size")
	flag.DurationVar(&d.cheat, "cheat", 0, "really flush only so often, which must lose confirmed writes")
	flag.Parse()
	var err error
	d.bytes, err = unix.Mmap(-1, 0, *gibibytes<<30, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		log.Fatal(err)
	}
	root := new(fs.Inode)
	_, err = fs.Mount(flag.Arg(0), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, d, fs.StableAttr{}), true)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		fmt.Println(d.obey(orders.Text()))
	}
}
