package model

import "ledgerline/meta"

// traits are names of what is unusual.
type traits []string

func (t *traits) add(name string, has bool) {
	if has {
		*t = append(*t, name)
	}
}

// Traits names what is unusual about the session and the inode that a call is aimed at, so that a test can tell what its calls have met.
func (m *Machine) Traits(call *meta.Call) []string {
	r := &request{state: m.state, Call: *call}
	t := r.sessionTraits()
	i, code := r.subject()
	if code != meta.OK {
		return t
	}
	t = append(t, r.oldTraits(i)...)
	if i.isMemberFile() {
		t = append(t, r.depositTraits(i)...)
	}
	reach := r.reach(i)
	t.add("a directory", i.isDirectory())
	t.add("a locked file", !i.isDirectory() && !i.member && r.isLocked(i))
	t.add("a set-ID file that is locked", i.mode&(setuidBit|setgidBit) != 0 && !i.isDirectory() && r.protectedFromChange(i))
	t.add("a sealed file that its owner may not read", r.isSealed(i) && r.owns(i) && !r.Caller.Admin && !r.may(readBit, i) && !r.may(searchBit, i))
	t.add("a touched file", i.touched != 0)
	t.add("a top-level vault", i.isVault && i.parent() == meta.Root)
	t.add("a top-level entry that cannot move", i.depth() == 1 && !i.isVault && r.protectedFromMoving(i))
	t.add("a short reach", reach > 0 && reach <= meta.LightSteps)
	t.add("a long reach", reach > meta.LightSteps && reach <= meta.MaxSpread)
	t.add("too wide a reach", reach > meta.MaxSpread)
	return t
}

func (r *request) sessionTraits() (t traits) {
	kept, isTaken := read(r.state, retryKey(r.Session, r.ID), decodeRetry)
	t.add("a record below the floor", isTaken && kept.id == r.ID && r.ID <= r.session(r.Session).floor)
	t.add("more answered records than a write frees", len(r.answered()) > meta.FreeRetries)
	return t
}

// oldTraits are those that only versions 4 to 6 could give.
func (r *request) oldTraits(i *inode) (t traits) {
	outside := i.directory != nil && !i.member
	figures, _ := r.account(r.accountOfInode(i))
	t.add("a draft", i.isDraft)
	t.add("an open draft", i.isDraft && r.hasWriter(i.number))
	t.add("a default", i.hasDefault())
	t.add("a hold that pins nothing", outside && i.hasHold() && i.firstPinned == 0)
	t.add("a retention that anchors nothing", outside && r.lasts(i.retention) && i.parent() != meta.Root && *i.directory.second(i.retention.mode) == 0)
	t.add("a figure below 0", figures.bytes < 0)
	t.add("a job, though it is not wide", i.links == 2 && i.depth() < meta.LightSteps && r.has(key(jobTable, i.number)))
	return t
}

func (r *request) depositTraits(i *inode) (t traits) {
	t.add("a plain deposit", i.state == plain)
	t.add("a closed deposit", i.state == closed)
	t.add("a fixed deposit", i.state == fixed)
	t.add("a part", i.state == abandoned)
	t.add("a part that is no regular file", i.state == abandoned && i.kind != meta.TypeFile)
	t.add("a part of mode 0 with contents", i.state == abandoned && i.mode == 0 && i.size != 0)
	t.add("a stand-in", i.isStandIn)
	t.add("an empty part of mode 0 that is no stand-in", i.state == abandoned && i.mode == 0 && i.size == 0 && !i.isStandIn)
	t.add("a period that only its due keeps", r.isKeptByDue(i))
	t.add("a fixed deposit with some of its period left", i.due > r.leaseTime)
	t.add("a frozen part", i.state == abandoned && r.isFrozen(i))
	t.add("a deposit with a writer", r.hasWriter(i.number))
	if i.state == fixed || !r.isSettled(i) || i.enclosingVault().vaultMode == 0 {
		return t
	}
	first, last := i.firstEnd(), r.lastEnd(i)
	t.add("a settled deposit", true)
	t.add("a first end before a later one", last > first && first > r.now)
	t.add("a period that only lease time keeps", last > first && first <= r.now)
	t.add("a period that had ended at the switch", r.wasFreeAtSwitch(i) && r.remainderMillis(i) > 0)
	return t
}
