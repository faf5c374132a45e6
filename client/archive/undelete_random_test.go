package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var histories = flag.Uint64("histories", 40, "how many seeds the random test of Undelete tries")

// snapshot has all that is at and beneath a path.
type snapshot map[string]meta.Attr

func (r *rig) snapshot(top string) snapshot {
	all := snapshot{}
	var add func(name string, attr *meta.Attr)
	add = func(name string, attr *meta.Attr) {
		all[name] = *detached(attr)
		if isDirectory(attr) && attr.Size > 0 {
			for entry, attr := range r.send(meta.Request{Op: meta.OpList, Path: name, Flags: meta.WithXattrs}).Page.All() {
				add(name+"/"+entry, attr)
			}
		}
	}
	add(top, r.lstat(top))
	return all
}

// reading is one user's access to some contents.
type reading struct {
	uid     uint32
	locator string
}

// readings takes each user to be in the group of her own number.
func (s snapshot) readings() map[reading]bool {
	may := func(uid uint32, a meta.Attr, bit uint32) bool {
		if a.GID == uid {
			bit <<= 3
		}
		return a.UID == uid || a.Mode&bit != 0
	}
	all := map[reading]bool{}
	for name, file := range s {
		for uid := uint32(1); uid <= 3 && file.Locator != ""; uid++ {
			can := may(uid, file, 4)
			for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
				can = can && may(uid, s[dir], 1)
			}
			if can {
				all[reading{uid, file.Locator}] = true
			}
		}
	}
	return all
}

// killedUndelete runs one of which the cell executes only so many bundles of writes.
func (r *rig) killedUndelete(caller meta.Caller, how Restoration, from, to string, bundles int) (wasKilled bool) {
	r.dial(caller)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	victim := r.client
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !slices.ContainsFunc(calls, func(c meta.Call) bool { return !c.Op.IsRead() }) {
			return gatewaytest.Answered
		}
		bundles--
		if bundles >= 0 {
			return gatewaytest.Answered
		}
		cancel()
		return gatewaytest.NoMajority
	})
	stop := context.AfterFunc(ctx, victim.Close)
	defer stop()
	how.Session, how.OpenStore = r.session, func() (*blob.Store, error) { return r.store, nil }
	_, _ = Undelete(ctx, &how, from, to, r) // it may be killed
	// What it has sent may still be on its way, and must not land beside the next run.
	r.cell.Plant(meta.Call{Caller: caller, Request: meta.Request{Op: meta.OpCloseSession, Session: r.session.ID()}})
	r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	clear(r.failures)
	r.dial(caller)
	return ctx.Err() != nil
}

// story changes the tree /t at random. Few names make it use each again and again.
type story struct {
	*rig
	random *rand.Rand
	now    snapshot
	// isWild allows what the trash does not record, and directories that cannot stand for those whose names they take.
	isWild bool
	// former is the tree at the time to go back to.
	former snapshot
	// renamed has the paths, and changed the inodes, of which TRASH.md promises less.
	renamed []string
	changed map[uint64]bool
	// linked has the inodes that have gained a name, after which no record tells which they had before.
	linked   map[uint64]bool
	readable map[reading]bool
	// hasOpened says that a directory's access has been set anew, and hasMovedDirectory that only privacy can be checked.
	hasOpened, hasMovedDirectory bool
	movesDirectories             bool
	// opened has the paths of the directories whose access has been set anew.
	opened []string
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

// any returns "" if there is none.
func (s *story) any(fits func(name string, a *meta.Attr) bool) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.now)), func(name string) bool { return !fits(name, new(s.now[name])) })
	if len(names) == 0 {
		return ""
	}
	return pick(s.random, names...)
}

// place returns a path, which may be taken. Only a wild story gives a file a directory's name, or the other way round.
func (s *story) place(names ...string) string {
	if s.isWild && s.random.IntN(4) == 0 {
		names = []string{"a", "d"}
	}
	return s.any(func(name string, a *meta.Attr) bool { return isDirectory(a) && strings.Count(name, "/") < 4 }) + "/" + pick(s.random, names...)
}

func (s *story) try(request meta.Request) bool {
	_, err := s.session.Do(s.Context(), &request)
	s.Log(request.Op, request.Path, request.ToPath, fmt.Sprintf("%d:%d %o", request.UID, request.GID, request.Mode), request.Value, err)
	return err == nil
}

func (s *story) write(name string) {
	locator := fmt.Sprint("tape:", s.random.Uint32())
	s.try(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: 9, Digest: sha256.Sum256([]byte(locator)), Value: locator})
}

func (s *story) access(name string, kind meta.Type) meta.Request {
	set := meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetUID | meta.SetGID | meta.SetMode, UID: s.random.Uint32N(3), GID: s.random.Uint32N(3)}
	switch kind {
	case meta.TypeDirectory:
		set.Mode = pick[uint32](s.random, 0o700, 0o755, 0o2750, 0o555, 0o1777)
	case meta.TypeSymlink:
		set.Set &^= meta.SetMode
	default:
		set.Mode = pick[uint32](s.random, 0o600, 0o640, 0o644, 0o4755)
	}
	return set
}

func (s *story) make(name string, kind meta.Type) bool {
	locator := fmt.Sprint("tape:", s.random.Uint32())
	request := map[meta.Type]meta.Request{
		meta.TypeFile:      {Op: meta.OpCreate, Size: 9, Digest: sha256.Sum256([]byte(locator)), Value: locator},
		meta.TypeDirectory: {Op: meta.OpMkdir},
		meta.TypeSymlink:   {Op: meta.OpSymlink, Value: locator},
		meta.TypeFIFO:      {Op: meta.OpMknod, Type: kind},
	}[kind]
	request.Path = name
	if !s.try(request) {
		return false
	}
	set := s.access(name, kind)
	if former := s.former[name]; isDirectory(&former) && kind == meta.TypeDirectory && (!s.isWild || s.random.IntN(2) == 0) {
		set.UID, set.GID, set.Mode = former.UID, former.GID, former.Mode
	} else if s.former != nil && kind == meta.TypeDirectory && !s.isWild {
		set.UID, set.GID, set.Mode = 1, 1, 0o750
	}
	s.try(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "trusted.shelf", Value: locator})
	return s.try(set)
}

func (s *story) grow() {
	switch s.random.IntN(5) {
	case 0:
		s.make(s.place("d", "e"), meta.TypeDirectory)
	case 1:
		name := s.any(func(_ string, a *meta.Attr) bool { return !isDirectory(a) })
		s.linked[s.now[name].Inode] = s.former != nil
		s.try(meta.Request{Op: meta.OpLink, Path: name, ToPath: s.place("a", "b", "c", "z")})
	default:
		s.make(s.place("a", "b", "c", "z"), pick(s.random, meta.TypeFile, meta.TypeFile, meta.TypeFile, meta.TypeSymlink, meta.TypeFIFO))
	}
}

func (s *story) spoil() {
	name := s.any(func(name string, _ *meta.Attr) bool { return name != "/t" })
	a := s.now[name]
	switch choice := s.random.IntN(10); {
	case name == "" || choice < 3:
		s.grow()
	case choice < 5:
		s.Log("rm -r", name)
		s.removeTree(name)
	case choice == 5 && s.isWild:
		s.changed[a.Inode] = true
		s.try(s.access(name, a.Type))
		if isDirectory(&a) {
			s.hasOpened, s.opened = true, append(s.opened, name)
		}
	case choice == 6 && s.movesDirectories && isDirectory(&a):
		s.hasMovedDirectory = s.try(meta.Request{Op: meta.OpRename, Flags: meta.NoReplace, Path: name, ToPath: s.place("m", "n")}) || s.hasMovedDirectory
	case choice == 6 && s.isWild && !isDirectory(&a):
		s.renamed = append(s.renamed, name)
		s.try(meta.Request{Op: meta.OpRename, Path: name, ToPath: s.place("a", "b", "y")})
	case choice == 7 && !isDirectory(&a):
		s.make(name+".new", meta.TypeFile)
		s.try(meta.Request{Op: meta.OpRename, Path: name + ".new", ToPath: name})
	case choice == 8:
		s.try(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetSize})
	default:
		s.write(name)
	}
}

func (s *story) tell(steps int, step func()) {
	for range steps {
		s.now = s.snapshot("/t")
		step()
		if s.former != nil {
			maps.Copy(s.readable, s.snapshot("/t").readings())
		}
	}
}

func (s *story) checkPrivacy() {
	back := s.snapshot("/t")
	for r := range back.readings() {
		// An opened directory may let in a file's owner too, for whom it comes back.
		isOwn := (s.hasOpened || s.hasMovedDirectory) && slices.ContainsFunc(slices.Collect(maps.Values(back)), func(a meta.Attr) bool {
			return a.Locator == r.locator && a.UID == r.uid
		})
		if !s.readable[r] && !isOwn {
			s.Errorf("uid %d can read %s, which she never could", r.uid, r.locator)
		}
	}
}

func (s *story) checkTree() {
	back := s.snapshot("/t")
	copyOf, originalOf := map[uint64]uint64{}, map[uint64]uint64{}
	for name, was := range s.former {
		isNamed := slices.ContainsFunc(slices.Collect(maps.Keys(s.failures)), func(failed string) bool { return isWithin(failed, name) })
		if isNamed || slices.Contains(s.renamed, name) {
			continue
		}
		is := back[name]
		s.equal(name, fmt.Sprint(is.Type, is.Locator, is.Text), fmt.Sprint(was.Type, was.Locator, was.Text))
		if s.changed[was.Inode] || isDirectory(&was) && s.now[name].Inode == is.Inode {
			continue
		}
		if s.hasOpened && is.Mode == forOwnerAlone(was.Mode) {
			was.Mode = is.Mode
		}
		s.equal(name, fmt.Sprint(is.UID, is.GID, is.Mode, is.SmallXattrs, is.Atime), fmt.Sprint(was.UID, was.GID, was.Mode, was.SmallXattrs, was.Atime))
		if isDirectory(&was) {
			continue
		}
		s.equal(name+"'s mtime", is.Mtime, was.Mtime)
		if is.Inode != was.Inode && copyOf[was.Inode] == 0 && originalOf[is.Inode] == 0 {
			copyOf[was.Inode], originalOf[is.Inode] = is.Inode, was.Inode
		}
		if is.Inode != was.Inode && (copyOf[was.Inode] != is.Inode || originalOf[is.Inode] != was.Inode) {
			s.Errorf("%s has other links than it had", name)
		}
	}
	for name, is := range back {
		if strings.Contains(name, PartialPrefix) || is.Mode&0o1777 == unfinishedDirectory {
			s.Errorf("%s is unfinished", name)
		}
	}
}

func TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { undoHistory(t, seed, false) })
		// Such a move excuses the tree from its check, so it comes in a history of its own.
		if seed%2 == 1 {
			t.Run(fmt.Sprint(seed, " with moved directories"), func(t *testing.T) { undoHistory(t, seed, true) })
		}
	}
}

func undoHistory(t *testing.T, seed uint64, movesDirectories bool) {
	t.Parallel()
	s := &story{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), changed: map[uint64]bool{}, linked: map[uint64]bool{}, movesDirectories: movesDirectories}
	s.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered }) // no caches
	s.send(meta.Request{Op: meta.OpMkdir, Path: "/t", Mode: 0o755})
	s.tell(35, s.grow)
	s.former, s.isWild = s.snapshot("/t"), seed%2 == 1
	s.readable = s.former.readings()
	how := Restoration{Since: time.Now(), Replace: true}
	s.tell(5+s.random.IntN(40), s.spoil)
	s.now = s.snapshot("/t")
	for range 3 {
		s.killedUndelete(gatewaytest.Admin, how, "/t", "", s.random.IntN(12))
		s.checkPrivacy()
	}
	for run := range 2 {
		totals, err := s.undelete(how, "/t", "")
		if err != nil && !errors.Is(err, ErrNotInTrash) || run == 1 && totals.Copied > 0 {
			t.Errorf("run %d: %+v, %v", run, totals, err)
		}
		t.Log(s.failures)
		s.checkPrivacy()
		if !s.hasMovedDirectory {
			s.checkTree()
		}
		maps.DeleteFunc(s.failures, func(name string, err error) bool {
			isInDoubt := s.linked[s.former[name].Inode] || s.former[name].Inode == 0
			isBeneathOpened := slices.ContainsFunc(s.opened, func(dir string) bool { return strings.HasPrefix(name, dir+"/") })
			return err == errWasPrivate && isInDoubt || err == errNameShows && (isBeneathOpened || s.hasMovedDirectory) ||
				s.isWild && slices.Contains([]error{errNoDirectory, errOtherDirectory, errNowADirectory, errWasPrivate}, err)
		})
		s.failed(nil)
	}
}
