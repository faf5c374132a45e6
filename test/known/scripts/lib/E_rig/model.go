//go:build known

package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand"
	rand2 "math/rand/v2"
	"sync"
	"time"

	"ledgerline/meta"
)

func (r *Rig) cli(words string) (string, error) {
	return try("timeout 60 %s/ledgerline --config %s/dep/client.toml %s", bin, dir, words)
}

func valueOf(seed int) string {
	b := make([]byte, 1+seed%setting("VALUE", 4000))
	rand2.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(b)
	return string(b)
}

// model starts workers that each know all that their own directory must hold. It returns once they have filled them.
func (l *Load) model(workers, files int) {
	type file struct {
		inode, links uint64
		value        int
	}
	var filled sync.WaitGroup
	var numbers sync.Map
	for w := range workers {
		filled.Add(1)
		l.done.Go(func() {
			var session, id uint64
			for session == 0 {
				session = l.any().do(meta.Request{Op: meta.OpOpenSession, TTL: 3600000}).Session
			}
			// ask repeats a request, with the same ID, until it has a voted answer.
			ask := func(q meta.Request, write bool, want meta.Code) *meta.Reply {
				kind := "read"
				if write {
					id++
					q.Session, q.ID, kind = session, id, "model"
				}
				for sent := time.Now(); ; sleep(0.05) {
					a := l.any().do(q)
					l.count(kind, a.Code)
					if refused(a.Code) || a.Code == meta.OutcomeUnknown {
						continue
					}
					if a.Code == meta.NoSpace {
						id++
						q.ID = id
						continue
					}
					if a.Code != want {
						l.fail("%v %s got %v and not %v", q.Op, q.Path, a.Code, want)
					} else if at := time.Unix(0, a.Attr.Ctime); q.Op == meta.OpCreate && (at.After(time.Now().Add(time.Second)) || at.Before(sent.Add(-65*time.Second))) {
						l.fail("%s is dated %v from now", q.Path, time.Until(at))
					}
					return a
				}
			}
			home := fmt.Sprintf("/w%d", w)
			ask(meta.Request{Op: meta.OpMkdir, Path: home, Mode: 0o755}, true, meta.OK)
			tree, names := map[string]*file{}, []string{}
			check := func(path string) {
				f := tree[path]
				if a := ask(meta.Request{Op: meta.OpStat, Path: path}, false, meta.OK).Attr; a.Inode != f.inode || a.Nlink != f.links {
					l.fail("%s is %d with %d links, and not %+v", path, a.Inode, a.Nlink, *f)
				}
				if ask(meta.Request{Op: meta.OpGetXattr, Path: path, Name: "user.v"}, false, meta.OK).Value != valueOf(f.value) {
					l.fail("%s has another attribute", path)
				}
			}
			set := func(path string) {
				tree[path].value = rand.Int()
				ask(meta.Request{Op: meta.OpSetXattr, Path: path, Name: "user.v", Value: valueOf(tree[path].value)}, true, meta.OK)
			}
			var handle, held uint64
			for n := 0; !l.stop.Load(); n++ {
				fresh := fmt.Sprintf("%s/%x-%d", home, rand.Int63(), n)
				pick, k, old := 0, 0, ""
				if n == files {
					filled.Done()
				}
				if n >= files {
					pick, k = rand.Intn(10), rand.Intn(len(names))
					old = names[k]
					time.Sleep(time.Duration(setting("PAUSE", 20)) * ms)
				}
				switch {
				case pick == 0:
					inode := ask(meta.Request{Op: meta.OpCreate, Path: fresh, Mode: 0o644}, true, meta.OK).Attr.Inode
					if other, twice := numbers.LoadOrStore(inode, fresh); twice {
						l.fail("%s and %s have one inode", fresh, other)
					}
					tree[fresh], names = &file{inode: inode, links: 1}, append(names, fresh)
					set(fresh)
				case pick == 1:
					ask(meta.Request{Op: meta.OpLink, Path: old, ToPath: fresh}, true, meta.OK)
					tree[fresh], names = tree[old], append(names, fresh)
					tree[old].links++
				case pick <= 3 && len(names) > 10:
					ask(meta.Request{Op: meta.OpUnlink, Path: old}, true, meta.OK)
					ask(meta.Request{Op: meta.OpStat, Path: old}, false, meta.NotFound)
					tree[old].links--
					delete(tree, old)
					names[k] = names[len(names)-1]
					names = names[:len(names)-1]
				case pick == 4:
					ask(meta.Request{Op: meta.OpRename, Path: old, ToPath: fresh}, true, meta.OK)
					tree[fresh], names[k] = tree[old], fresh
					delete(tree, old)
					check(fresh)
				case pick <= 7:
					set(old)
					check(old)
				case pick == 8 && n%20 == 0:
					if handle != 0 {
						if ask(meta.Request{Op: meta.OpStat, Handle: handle, Session: session}, false, meta.OK).Attr.Inode != held {
							l.fail("a handle names another file")
						}
						ask(meta.Request{Op: meta.OpClose, Handle: handle}, true, meta.OK)
					}
					handle, held = ask(meta.Request{Op: meta.OpOpen, Path: old, Access: 1}, true, meta.OK).Handle, tree[old].inode
					if _, twice := numbers.LoadOrStore(fmt.Sprint("h", handle), ""); twice {
						l.fail("the handle %d was given twice", handle)
					}
				default:
					check(old)
				}
			}
			listed, last := 0, ""
			for entry, err := range l.r.admin.List(ctx, home) {
				must(err)
				if f := tree[home+"/"+entry.Name]; f == nil || f.inode != entry.Attr.Inode || entry.Name <= last {
					l.fail("%s lists %s wrongly", home, entry.Name)
				}
				listed, last = listed+1, entry.Name
			}
			if listed != len(tree) {
				l.fail("%s lists %d names of %d", home, listed, len(tree))
			}
			for path := range tree {
				check(path)
			}
		})
	}
	filled.Wait()
	say("filled with %d files", workers*files)
}

// live keeps thousands of sessions, handles, leases, orphans and watches coming and going. The cell's vote is their judge.
func (l *Load) live() {
	l.r.cli("trash period 10s")
	for w := range setting("LIVE", 0) {
		l.loop(10*ms, func(n int) {
			session := l.any().do(meta.Request{Op: meta.OpOpenSession, TTL: uint32(1000 + rand.Intn(40000))}).Session
			home := fmt.Sprintf("/big/%d-%d", w, n)
			steps := []meta.Request{
				{Op: meta.OpMkdir, Path: home, Mode: 0o755}, {Op: meta.OpCreate, Path: home + "/f", Mode: 0o644},
				{Op: meta.OpOpen, Path: home + "/f", Access: 1},
				{Op: meta.OpAcquire, Path: home + "/f", LeaseMode: meta.Exclusive, TTL: uint32(100 + rand.Intn(30000))},
				{Op: meta.OpWatch, Path: home}, {Op: meta.OpUnlink, Path: home + "/f"}, {Op: meta.OpUnwatch, Path: home}, {Op: meta.OpRmdir, Path: home},
			}
			for i, q := range steps[:4+rand.Intn(5)] {
				q.Session, q.ID = session, uint64(i+1)
				l.count("live", l.any().do(q).Code)
			}
			l.count("live", l.any().do(meta.Request{Op: meta.OpUsage, Path: "/big"}).Code)
		})
	}
}
