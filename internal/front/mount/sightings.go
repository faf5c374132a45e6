package mount

import (
	"syscall"
	"time"
)

// This file is about a rename that another client makes too. The kernel looks up the old name and then the new. If the other's rename
// falls between, it finds the same file twice, takes the names for two links, and reports success without a request.

// unseenRenameTime is how long after its first lookup a caller that the mount cannot see is thought to make the second.
const unseenRenameTime = 5 * time.Second

// sighting is a lookup that has found an inode.
type sighting struct {
	place place
	inode uint64
	time  time.Time
}

// witness is a thread. Callers outside the mount's PID namespace all have the number 0, and are told apart by the inode that they found.
type witness struct {
	thread uint32
	inode  uint64
}

// sightings has each witness's latest.
type sightings struct {
	latest notes[witness, sighting]
	// removed has the time at which this mount last took a name away.
	removed notes[place, time.Time]
	// refused has the name that a thread was refused in a directory, until it walks to that directory again. If the
	// kernel was only confirming a name that it had, it takes the refusal for a change, and asks again at once.
	refused notes[witness, string]
}

// swap records a sighting, and returns the one before, unless that is forgotten.
func (s *sightings) swap(thread uint32, now sighting) sighting {
	w := witness{thread: thread}
	if thread == 0 {
		w.inode = now.inode
	}
	before, _ := s.latest.take(w)
	s.latest.put(w, now)
	if removed, _ := s.removed.get(before.place); removed.After(before.time) {
		return sighting{}
	}
	return before
}

// forget follows the mount's own removal of a name, which the kernel lets fall within no other rename.
func (s *sightings) forget(p place) { s.removed.put(p, time.Now()) }

// refuseFalseLink fails a lookup that may be the second of such a rename. After ESTALE the kernel begins again, and misses the old name.
func (fs *filesystem) refuseFalseLink(thread uint32, p place, inode uint64, asked time.Time) error {
	visit := witness{thread, p.directory}
	if name, _ := fs.sightings.refused.take(visit); name == p.name {
		return syscall.ESTALE
	}
	before := fs.sightings.swap(thread, sighting{p, inode, time.Now()})
	if before.inode != inode || before.place == p {
		return nil
	}
	call := callOf(thread)
	mayRename := call.isRename() || !call.known && (thread != 0 || asked.Sub(before.time) < unseenRenameTime)
	if !mayRename || !fs.hasLeft(inode, before.place) {
		return nil
	}
	fs.sightings.refused.put(visit, p.name)
	fs.expireAttributes(fs.nodes.view(p.directory))
	return syscall.ESTALE
}
