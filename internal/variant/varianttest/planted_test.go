package varianttest_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var planted = flag.Bool("planted", false, "build a copy of the model with each planted bug, and see that the suite catches it")

// bug is one replacement in a copy of the model, and the part of the suite that must fail because of it.
type bug struct{ name, part, file, old, new string }

var bugs = []bug{
	// Plans, views and memory.
	{"a path is trusted from the round's start", "random", "planning.go", "		p.Write(&call)",
		"pin(&call, p.latest.Load().state); p.Write(&call)"},
	{"a plan more than ten rounds old is trusted", "random", "planning.go", "		p.Write(&call)",
		"if old, ok := given.(*plan); ok && old.applied+10 < p.latest.Load().applied { pin(&call, old.state) }; p.Write(&call)"},
	{"a round that was never applied leaves a trace", "random", "planning.go", "	own := *round",
		"own := *round; if purge, ok := p.purges.Load(round.Number); ok { own.Purge = purge.(bool) }"},
	{"reads trust a plan that is newer than the view", "random", "planning.go", "	from := *v.state",
		"from := *v.state; if newer, ok := given.(*plan); ok && newer.applied > v.applied { from = *newer.state }"},
	{"a view settles files by the latest lease time", "random", "planning.go", "	from := *v.state",
		"from := *v.state; from.leaseTime = v.machine.latest.Load().leaseTime"},
	{"a view sees later handles and leases", "random", "planning.go", "	from := *v.state",
		"from := *v.state; if call.Op == meta.OpGetLease { from = *v.machine.latest.Load().state }"},
	{"a caller's name is kept without a clone", "random", "planning.go", "		p.Write(&call)",
		"if call.Op == meta.OpKeepAlive { kept, _ := p.purges.LoadOrStore([2]any{call.Session, len(call.Caller.Name)}, call.Caller.Name); " +
			"if kept.(string)[0] == '#' { call.Caller.Name = kept.(string) } }; p.Write(&call)"},

	// Stores, restarts and timers.
	{"a mark runs ahead of the disk", "store", "model_test.go", "{ return s.saved, s.saved }", "{ return s.Store.Marks() }"},
	{"a restart forgets which sessions have ended", "random", "state.go", "		s.addToIndex(k, value, +1)",
		"s.addToIndex(k, value, +1); if k[0] == sessionTable { s.index.Delete(key(endedIndex, numberIn(k, 0))) }"},
	{"a decided timer does not fire", "timers", "timer.go", "	delete(m.timers.live, t)\n", "delete(m.timers.live, t); m.timers.waiting.Delete(orderOf(t))\n"},
	{"a job does not hasten the purge", "schedule", "machine.go", " || m.hasAny(jobTable)", ""},
	{"numbers keep 56 bits", "loaded", "machine.go", "uint64(m.written)\n	m.written++", "uint64(m.written); r.number &= 1<<56 - 1\n	m.written++"},

	// Defaults that are left, pins, cursors and deposits.
	{"a default that is left takes new entries", "random", "create.go", "meta.NoSpace\n	case p.directory.hasDefault()", "meta.NoSpace\n	case false"},
	{"a default that is left takes links", "random", "create.go", "meta.NotPermitted\n	case p.directory.hasDefault()", "meta.NotPermitted\n	case false"},
	{"a default that is left takes contents", "random", "attribute.go", "i.hasDefault()", "false"},
	{"a draft keeps its default", "random", "default.go", "if n.isDraft {", "if false {"},
	{"a retention may end now", "random", "retention.go", "r.Until <= r.now", "r.Until < r.now"},
	{"Override links a retained file", "random", "create.go", " || r.lasts(subject.retention)", ""},
	{"Pin anchors no other link", "random", "anchor.go", "r.anchorWay(r.inode(parent).inside(), file.retention)", ""},
	{"pins do not go round the ring", "random", "anchor.go", "s.parentAfter(n.number, n.lastPinned) != n.firstPinned", "s.parentAfter(n.number, n.lastPinned) > max(n.firstPinned, n.lastPinned)"},
	{"a deep link pins its whole way", "limits", "vault.go", "range p.nearWay()", "range p.way()"},
	{"a directory is never Missed", "random", "event.go", "mayCarryLinks && r.hasAny(jobTable)", "mayCarryLinks && false"},
	{"a slot is not used again", "random", "cursor.go", "slot {\n			break\n", "slot {\nslot = taken\n"},
	{"the start of a gap has expired", "random", "cursor.go", "cursor <= f.endOf(i)+s.shift", "cursor+uint64(min(i, 1)) <= f.endOf(i)+s.shift"},
	{"a cursor before the former gap is taken", "random", "cursor.go", "max(f.first, s.gap)", "max(f.first, s.gap*uint64(1-min(i, 1)))"},
	{"a reader abandons a deposit", "random", "handle.go", "case !byWriter:", ""},
	{"a fixed file is abandoned", "random", "handle.go", " || file.state == fixed", ""},
	{"Unhold ignores its cursor", "random", "retention.go", "r.Cursor != subject.holdNumber+1", "false"},
	{"the Pin of a retention pins", "random", "anchor.go", "r.RetainMode == 0 && ", ""},
	{"no second is passed on", "random", "anchor.go", "n.governanceSecond > secondOf(r.now)", "false"},
	{"a rename anchors nothing", "random", "rename.go", "r.anchorAll(&i.node, to)", ""},
	{"the T of an exchange is not followed", "random", "rename.go", "r.followMove(t, source)", ""},
	{"any lock on the root needs no access", "random", "lease.go", "needed == meta.Read && ", ""},
	{"a stand-in settles", "random", "create.go", "r.Mode == 0 && r.Size == 0", "false"},
	{"any chmod revives an abandoned file", "random", "attribute.go", "return part.isStandIn", "return true"},
	{"two chmods revive an abandoned file", "random", "attribute.go", "return part.isStandIn", "return part.mode == 0 && part.size == 0"},
	{"an outage uses up a fixed file's period", "random", "vault.go", "n.due = s.dueOf(i)", "n.due = 0"},
	{"an owner reads a sealed file", "random", "permission.go", "r.owns(i) && !r.isSealed(i)", "r.owns(i)"},
	{"a file with a size is not abandoned", "random", "handle.go", `file.digest == meta.Digest{} && file.locator == ""`, "file.size == 0"},
	{"a stranger keeps an mtime", "random", "attribute.go", "i.mtime < r.Mtime", "i.mtime <= r.Mtime"},
	{"every lock prolongs its session", "random", "lease.go", "l.space != 0 && r.TTL == meta.MaxTTLMillis", "false"},

	// Retries, settings and crowds.
	{"a refused step of an Unhold is kept", "random", "request.go", "if meta.Code(reply[0]) == meta.OK {", "if true {"},
	{"any cursor continues an Unhold", "random", "request.go", "bytes.HasSuffix([]byte(kept.reply), ending)", "bytes.Contains([]byte(kept.reply), ending[:2])"},
	{"a forward of the cursor's version is taken", "random", "permission.go", "i.version >= r.Cursor", "i.version > r.Cursor"},
	{"a feed stays provisional", "random", "feed.go", "f.user.GID = r.Caller.GID", ""},
	{"a quota binds a setting", "random", "request.go", " && !r.ignoresLimits", ""},
	{"a marked limit does not bind", "cases", "quota.go", "r.bindingFileLimit(a))", "a.fileLimit)"},
	{"Usage hides that a file is abandoned", "random", "quota.go", "subject.state == abandoned", "false"},
	{"a crowd begins a lock late", "limits", "lease.go", ">= meta.CrowdLocks", "> meta.CrowdLocks"},

	// What version 8 changed.
	{"a write frees a record too many", "random/(conflicts|leases)", "request.go", "min(len(answered), meta.FreeRetries)", "min(len(answered), meta.FreeRetries+1)"},
	{"records are freed by slot", "random/(conflicts|leases)", "request.go", "slices.Sort(ids)", "slices.Sort(ids[:0])"},
	{"the last spare retry unit is not", "limits/spare", "request.go", "< meta.SpareRetries", "<= meta.SpareRetries"},
	{"Abandon alone takes Whole back", "random/deposits", "handle.go", "(file.state == plain || r.flag(meta.Resume))", "true"},
	{"a save by path leaves no part", "random/deposits", "handle.go", "r.flag(meta.Abandon) && saves", "r.flag(meta.Abandon) && saves && byWriter"},
	{"a Close leaves no part", "random/deposits", "handle.go", "saves := r.given(setsContents)", "saves := r.given(setsContents) && r.Op != meta.OpClose"},
	{"IfClosed binds outside vaults", "random/deposits", "handle.go", "r.flag(meta.IfClosed) && subject.member", "r.flag(meta.IfClosed)"},
	{"Whole ignores the digest", "random/deposits", "rename.go", " || r.Digest != s.digest", ""},
	{"a reclassified part is fixed", "random/deposits", "attribute.go", " && i.state != abandoned", ""},
	{"the same group clears set-ID bits", "random/deposits", "attribute.go", " && r.GID != n.gid", ""},
	{"the owner's bits open a directory", "random/deposits", "attribute.go", "&0o077 != 0", "&0o777 != 0"},
	{"the switch locks a file again", "random/deposits", "vault.go", " && !s.wasFreeAtSwitch(file)", ""},
	{"the slack is a millisecond more", "cases", "vault.go", "last-first >= millis", "last-first > millis"},
	{"Retain cuts off the last end", "random/deposits", "retention.go", "max(wanted.until, n.retention.until)", "wanted.until + 0"},
	{"a reach is too wide a step early", "random/(conflicts|leases)", "anchor.go", "return s.reach(i) > meta.MaxSpread", "return s.reach(i) >= meta.MaxSpread"},
	{"a reach is heavy a step early", "random/(conflicts|leases)", "anchor.go", "r.reach(i) > meta.LightSteps", "r.reach(i) >= meta.LightSteps"},
	{"an owner locks in steps", "random/(conflicts|leases)", "anchor.go", "r.isOperator() && r.flag(meta.Stepwise)", "r.flag(meta.Stepwise)"},
	{"the oldest arrival is not listed", "limits/arrivals", "arrival.go", "<= meta.KeptArrivals {", "< meta.KeptArrivals {"},
	{"the purge follows without bound", "limits/purge_of_trash", "trash.go", "min(max(rise, 0), meta.PurgeFollows)", "max(rise, 0)"},

	{"a save leaves the time of a touch", "random/deposits", "attribute.go", "n.touched = 0", ""},
	{"the superuser moves what is hidden", "random/deposits", "rename.go", "r.flag(meta.Hidden) && r.isOperator()", "r.flag(meta.Hidden) && r.isSuperuser()"},

	// Cache leases.
	{"a link does not disturb its subject", "random/caches", "create.go", "r.disturb(subject)", ""},
	{"a directory moves beneath its cache lease", "random/caches", "inode.go", "r.disturb(i)", ""},
	{"a file that once had two links is not covered", "random/caches", "cache.go", "i.nlink() == 1", "i.links == 0"},
	{"a cache lease is renewed across a leap", "cases", "cache.go", " && number >= s.globals().leap", ""},
	{"a late holder is spared a millisecond", "cases", "cache.go", "meta.RecallMillis <= ", "meta.RecallMillis < "},
	{"CACHED is kept", "random/caches", "request.go", " && code != meta.Cached", ""},
	{"a contended lease has a successor", "random/caches", "cache.go", "if r.isRenewable(r.Cached)", "if true"},

	// Paths, attributes and default retention.
	{"a light write raises one anchor too few", "random", "request.go", "> meta.LightAnchors", ">= meta.LightAnchors"},
	{"an anchor lasts a second longer", "random", "anchor.go", "i.complianceSecond > now", "i.complianceSecond >= now"},
	{"an exchange brings a file beneath a default", "random", "rename.go", " || exchanges && t.entersDefault(s.place)", ""},
	{"a handle that reads shows no digest", "random", "permission.go", " || r.accessByHandle(i)&meta.Read != 0", ""},

	// Rules.
	{"a refused write keeps its events", "random", "state.go", "		s.set(s.log[i].key,", "if s.log[i].key[0] == eventTable { continue }; s.set(s.log[i].key,"},
	{"a large value that is set again is no change", "random", "state.go", " || first.key[0] == valueTable", ""},
	{"a limit is reached one early", "random", "quota.go", "SetUint64(limit)) > 0", "SetUint64(limit)) >= 0"},
	{"an exchange moves a directory with pins", "random", "rename.go", "exchanges && r.protectedFromMoving(t)", "exchanges && t.pins == 0 && r.protectedFromMoving(t)"},
	{"a hold freezes later deposits at once", "random", "vault.go", " && d.holdNumber > max(file.number, file.filled)", ""},
	{"an abandoned deposit settles", "random", "vault.go", "file.state != abandoned &&", ""},
	{"a dead lock still conflicts", "random", "lease.go", " && !r.isDead(l) {\n			return number", " {\n			return number"},
	{"a job misses a change in mid-pass", "random", "event.go", "j.again = 1", "j.again = 0"},
	{"PLACE_NEEDED is kept", "random", "request.go", " && code != meta.PlaceNeeded", ""},
	{"a crowded feed is served", "random", "event.go", "nearer >= meta.MaxFeeds", "nearer > meta.MaxFeeds"},
	{"a feed gets a change at each link", "random", "event.go", " && !r.told[f.number]", ""},
	{"a file is wide one step early", "random", "event.go", "spread > meta.MaxSpread", "spread >= meta.MaxSpread"},
	{"a group more is not foreign", "random", "feed.go", " && covers(f.user, r.Caller.User))", ")"},
	{"a lost figure goes on counting", "random", "quota.go", "case s.isLost(figure):", "case false:"},
	{"a name takes a lock too many", "random", "lease.go", "own >= meta.NameLocks", "own > meta.NameLocks"},
	{"an ended session keeps an orphan in sight", "random", "handle.go", "return !r.session(number).isEnded() }", "return true }"},
	{"a ring holds one event too few", "limits", "event.go", "f.next-f.first > capacity", "f.next-f.first >= capacity"},
	{"a page ends a byte late", "limits", "reply.go", ">= meta.PageBytes", "> meta.PageBytes"},
}

// copyOfModel returns the source of the model and its test, made to use plans, as a package of another name.
func copyOfModel(t *testing.T) map[string]string {
	paths, err := filepath.Glob("../model/*.go")
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	for _, path := range append(paths, "testdata/planning.go.txt") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[strings.TrimSuffix(filepath.Base(path), ".txt")] = string(text)
	}
	replace(t, files, bug{file: "store.go", old: "return s.NewMachine(leaseTime, now), nil", new: "return NewPlanning(s.NewMachine(leaseTime, now)), nil"})
	replace(t, files, bug{file: "model_test.go", old: `"ledgerline/internal/variant/model"`, new: `model "ledgerline/internal/variant/planted"`})
	return files
}

func replace(t *testing.T, files map[string]string, b bug) {
	count := strings.Count(files[b.file], b.old)
	if count != 1 {
		t.Fatalf("%s has %q %d times, and should have it once", b.file, b.old, count)
	}
	files[b.file] = strings.Replace(files[b.file], b.old, b.new, 1)
}

// runSuite builds the files and runs a part of the suite on them. It returns what failed, or nothing.
func runSuite(t *testing.T, files map[string]string, part string) (failure string) {
	dir := t.TempDir()
	pkg, err := filepath.Abs("../planted")
	overlay := map[string]string{}
	write := func(name string, content []byte) string {
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), content, 0o600)
		}
		return filepath.Join(dir, name)
	}
	for name, text := range files {
		overlay[filepath.Join(pkg, name)] = write(name, []byte(text))
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": overlay})
	program := filepath.Join(dir, "planted.test")
	out, buildErr := exec.Command("go", "test", "-c", "-vet=off", "-overlay", write("overlay.json", encoded), "-o", program, pkg).CombinedOutput()
	if err != nil || buildErr != nil {
		t.Fatalf("building the copy: %v %v\n%s", err, buildErr, out)
	}
	out, err = exec.Command(program, "-test.run=Conformance/"+part, "-test.failfast").CombinedOutput()
	if err == nil {
		return ""
	}
	// Only the suite's own complaints count, and not a crash of the copy.
	failure = regexp.MustCompile(`(?m)--- FAIL: .*\n\s+\w+\.go:\d+: .{0,160}`).FindString(string(out))
	if failure == "" || strings.Contains(string(out), "\npanic: ") {
		t.Fatalf("the copy crashed: %v\n%.3000s", err, out)
	}
	return failure
}

func TestPlantedBugs(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			files := copyOfModel(t)
			replace(t, files, b)
			if !*planted {
				return
			}
			t.Parallel()
			failure := runSuite(t, files, b.part)
			if failure == "" {
				t.Fatalf("the part %q did not catch it", b.part)
			}
			t.Log(failure)
		})
	}
}

// Without this, the copy might fail for some other reason than its bug.
func TestCopyWithoutBugs(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	failure := runSuite(t, copyOfModel(t), ".")
	if failure != "" {
		t.Fatal(failure)
	}
}
