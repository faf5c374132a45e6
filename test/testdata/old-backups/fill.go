// This program fills a cluster of the first specification, and prints what that cluster then says
// of every entry. make.sh builds it inside the tree of an old commit, which supplies openStore.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// entry is as in test/oldbackup_test.go.
type entry struct {
	Path     []byte
	Attr     meta.Attr
	Xattrs   map[string][]byte `json:",omitempty"`
	Contents string            `json:",omitempty"`
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	config := must(client.LoadConfig(os.Args[1]))
	c := must(client.Dial(ctx, config, client.Options{Patience: time.Minute}))
	s := must(c.OpenSession(ctx, time.Hour))
	store := must(openStore(ctx, c, config, os.Args[2]))
	contents := map[uint64]string{}
	write := func(path string) {
		file := must(s.Create(ctx, path, 0o640, client.Content{}))
		text := fmt.Sprint("the contents of inode ", file.Inode)
		must(s.SetContent(ctx, path, must(store.Put(ctx, file, strings.NewReader(text), int64(len(text))))))
		contents[file.Inode] = text
	}
	distant := time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	century := 100 * 365 * 24 * time.Hour

	for _, dir := range []string{"a/links", "a/locked/held-directory", "a/locked/retained-directory", "a/watched", "b/defaults", "b/xattrs"} {
		must(s.MkdirAll(ctx, dir, 0o755))
	}
	write("a/plain")
	write("a/\xff\xfe not UTF-8")
	write("a/" + strings.Repeat("n", meta.MaxName))
	must(s.Chown(ctx, "a/plain", 1000, 2000))
	must(s.Chmod(ctx, "a/plain", 0o6750))
	must(s.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "a/plain", Set: meta.SetAtime | meta.SetMtime, Atime: -5, Mtime: distant.UnixNano()}))
	must(s.Symlink(ctx, "plain", "a/symlink"))
	must(s.Symlink(ctx, strings.Repeat("t", meta.MaxPath), "a/long-symlink"))
	must(s.Link(ctx, "a/long-symlink", "a/links/symlink"))
	must(s.Mknod(ctx, "a/fifo", meta.TypeFIFO, 0o600, 0))
	must(s.Mknod(ctx, "a/device", meta.TypeBlockDevice, 0o600, 2049))

	// More directories than rules 2 could list, and a file whose remembered parent is gone.
	write("a/links/many")
	must(s.SetXattr(ctx, "a/links/many", "user.large", strings.Repeat("l", 1000)))
	for i := range 20 {
		must(s.Mkdir(ctx, fmt.Sprint("a/links/", i), 0o755))
		must(s.Link(ctx, "a/links/many", fmt.Sprint("a/links/", i, "/many")))
	}
	must(s.Link(ctx, "a/links/many", "a/links/again"))
	must(s.Mkdir(ctx, "a/gone", 0o755))
	write("a/gone/first")
	must(s.Link(ctx, "a/gone/first", "a/links/survivor"))
	must(0, s.Unlink(ctx, "a/gone/first"))
	must(0, s.Rmdir(ctx, "a/gone"))

	write("b/xattrs/mixed")
	for name, length := range map[string]int{"user.a": 100, "user.b": 200, "user.c": 138, "user.empty": 0, "user.largest": meta.MaxXattrValue} {
		must(s.SetXattr(ctx, "b/xattrs/mixed", name, strings.Repeat("\x00\xff", length/2)))
	}
	write("b/xattrs/most")
	for i := range meta.MaxXattrs {
		must(s.SetXattr(ctx, "b/xattrs/most", fmt.Sprint("user.", i), fmt.Sprint(i)))
	}
	must(s.SetXattr(ctx, "b/xattrs", "user.note", "of a directory"))

	for _, name := range []string{"compliance", "governance", "held"} {
		write("a/locked/" + name)
	}
	must(s.Link(ctx, "a/locked/compliance", "a/links/compliance"))
	must(s.Retain(ctx, "a/locked/compliance", meta.Compliance, distant))
	must(s.Retain(ctx, "a/locked/governance", meta.Governance, distant))
	must(s.Retain(ctx, "a/locked/retained-directory", meta.Compliance, distant))
	must(s.Hold(ctx, "a/locked/held", "inquiry"))
	must(s.Hold(ctx, "a/locked/held", "audit"))
	must(s.Hold(ctx, "a/locked/held-directory", "inquiry"))
	must(s.RetainByDefault(ctx, "b/defaults", meta.Compliance, century))
	must(s.Mkdir(ctx, "b/defaults/inherited", 0o755))
	write("b/defaults/sealed")
	must(s.Create(ctx, "b/defaults/unsealed", 0o644, client.Content{}))

	bottom := "a/deep" + strings.Repeat("/d", 299)
	for end := len("a/deep"); end <= len(bottom); end += 2 {
		must(s.Mkdir(ctx, bottom[:end], 0o755))
	}
	write(bottom + "/file")
	must(s.Hold(ctx, bottom+"/file", "inquiry"))

	// The export finds a feed with events, a lease, and a file that is open but has no name.
	must(s.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: "a/watched"}))
	write("a/watched/unlinked")
	must(s.SetXattr(ctx, "a/watched/unlinked", "user.note", "gone"))
	must(s.Open(ctx, "a/watched/unlinked", meta.Read))
	must(0, s.Unlink(ctx, "a/watched/unlinked"))
	must(s.Acquire(ctx, "a/plain", meta.Exclusive, time.Hour))

	out := json.NewEncoder(os.Stdout)
	var describe func(path string)
	describe = func(path string) {
		e := entry{Path: []byte(path), Attr: *must(c.Lstat(ctx, path)), Xattrs: map[string][]byte{}}
		e.Contents = contents[e.Attr.Inode]
		if path[0] == 'c' && e.Attr.Type == meta.TypeFile {
			e.Contents = string(must(os.ReadFile(os.Args[3] + "/" + path)))
		}
		for _, name := range must(s.Do(ctx, &meta.Request{Op: meta.OpListXattr, Path: path})).Names {
			e.Xattrs[name] = []byte(must(c.GetXattr(ctx, path, name)))
		}
		must(0, out.Encode(e))
		if e.Attr.Type != meta.TypeDirectory {
			return
		}
		for child, err := range c.List(ctx, path) {
			describe(path + "/" + must(child, err).Name)
		}
	}
	describe("a")
	describe("b")
	// The script has filled this one through a mount, which is then the third argument.
	if len(os.Args) > 3 {
		describe("c")
	}
}
