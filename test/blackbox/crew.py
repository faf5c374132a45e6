"""What the runs of mounts and contents share: clients in processes of their own, three mounts, and the faults."""
from tally import Tally, save, tell
from mount_rig import Relay, failed, main, need, outcome, wait
import collections, json, multiprocessing, os, random, re, shutil, signal, time, traceback

mp = multiprocessing.get_context("fork")
MOUNTS, LONGEST_CALL_S = 3, 200
DOUBTFUL = {"EIO", "ENOTCONN", "ECONNABORTED"}
OUTAGE = DOUBTFUL | {"EAGAIN"}
ONCE, ALIVE = "mount-once", "mount-alive"
stop = mp.Event()


class Worker:
    def __init__(self, cell, seed, name, index):
        self.cell, self.name, self.index = cell, f"{name}{index}", index
        self.random, self.counts, self.facts = random.Random(f"{seed}{self.name}"), collections.Counter(), []
        self.tally = Tally()
        self.beat = mp.Value("d", time.monotonic(), lock=False)

    def at(self, name, mount=None):
        mount = self.random.randrange(MOUNTS) if mount is None else mount % MOUNTS
        return os.readlink(self.cell.root / f"m{mount}") + "/" + name

    def expect(self, ok, check, otherwise):
        return self.tally.expect(ok, check, f"{self.name}: {otherwise}")

    def note(self, what, result, allowed=()):
        self.counts[f"{what}:{result if failed(result) else 'ok'}"] += 1
        self.expect(not failed(result) or result in OUTAGE or result in allowed, ONCE, f"{what} gave {result if failed(result) else ''}")
        if failed(result) and result in OUTAGE:
            time.sleep(0.2)
        return result

    def turns(self):
        while not stop.is_set():
            self.beat.value = time.monotonic()
            yield

    def run(self, work):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        try:
            work(self)
        except BaseException:
            self.expect(False, ALIVE, traceback.format_exc()[-500:])
        (self.cell.root / f"{self.name}.json").write_text(json.dumps([self.counts, self.facts, self.tally.checks]))


def with_file(path, flags, act):
    """The first error of open, act and close, or what act returns."""
    fd = outcome(os.open, path, flags, 0o644)
    if failed(fd):
        return fd
    result, closed = outcome(act, fd), outcome(os.close, fd)
    return result if failed(result) else closed or result


class Mounts(list):
    """The mounts that faults strike, each behind a relay. The symlink mINDEX leads to the present one."""

    def __init__(self, cell):
        super().__init__([None] * MOUNTS)
        self.cell, self.relays, self.ever = cell, [Relay(cell) for _ in range(MOUNTS)], []
        for i in range(MOUNTS):
            self.remount(i)

    def remount(self, i):
        self[i] = self.cell.mount(config=self.relays[i].config)
        self.ever.append(self[i])
        os.symlink(self[i].path, self.cell.root / "link")
        os.rename(self.cell.root / "link", self.cell.root / f"m{i}")


def work_under_faults(cell, options, dice, mounts, crew, tally, done_faults):
    """Runs so many workers of each kind as crew says, and does each fault once. Returns each kind's counts and facts."""
    workers = [(Worker(cell, options.seed, work.__name__, i), work) for work, count in crew.items() for i in range(count)]
    for w, work in workers:
        w.process = mp.Process(target=w.run, args=(work,), daemon=True)
        w.process.start()

    def nodes(*roles):
        done = cell.attempt("status", "--json")
        cells = json.loads(done.stdout)["cells"] if done.stdout else []
        return [n["pid"] for n in dice.choice(cells)["nodes"] or [] if n["pid"] > 1 and (not roles or n["role"] in roles)] if cells else []

    def send(pids, sig):
        for pid in pids:
            if outcome(os.getpgid, pid) == cell.up.pid or pid in [m.process.pid for m in mounts]:
                outcome(os.kill, pid, sig)

    def pause(pids, seconds):
        send(pids, signal.SIGSTOP)
        time.sleep(seconds)
        send(pids, signal.SIGCONT)

    def one(role):
        return dice.sample(pids := nodes(role), min(1, len(pids)))

    def cut(i, seconds):
        mounts.relays[i].hold = lambda: True
        time.sleep(seconds)
        mounts.relays[i].hold = lambda: False

    def kill_mount(i):
        mounts[i].process.kill()
        mounts[i].killed = True
        mounts.remount(i)

    which = lambda: dice.randrange(MOUNTS)
    faults = {
        "kill-active": lambda: send(one("active"), signal.SIGKILL), "pause-active": lambda: pause(one("active"), dice.uniform(0.3, 5)),
        "kill-leader": lambda: send(one("leader"), signal.SIGKILL), "pause-leader": lambda: pause(one("leader"), dice.uniform(1, 6)),
        "kill-gateway": lambda: send(one("serving"), signal.SIGKILL), "pause-gateway": lambda: pause(one("serving"), dice.uniform(1, 8)),
        "kill-gateways": lambda: send(nodes("serving"), signal.SIGKILL), "kill-cell": lambda: send(nodes(), signal.SIGKILL),
        "pause-monitors": lambda: pause([cell.up.pid, *nodes("leader", "follower")], dice.choice([3, 20, 35])),
        "cut-mount": lambda: cut(which(), dice.choice([3, 17, 17, 33, 70])), "pause-mount": lambda: pause([mounts[which()].process.pid], dice.choice([3, 17, 33])),
        "kill-mount": lambda: kill_mount(which()),
    }
    deck = [kind for kind in faults if re.search(options.only, kind)]
    for kind in dice.sample(deck, len(deck)):
        time.sleep(dice.uniform(2, 6))
        tell(kind)
        faults[kind]()
        done_faults.append(kind)
        hung = [w.name for w, _ in workers if time.monotonic() - w.beat.value > LONGEST_CALL_S]
        if not tally.expect(not hung, ALIVE, f"{hung} hung"):
            break
    time.sleep(5)
    stop.set()
    wait(lambda: not any(w.process.is_alive() for w, _ in workers), 120)
    for m in mounts.ever:
        tally.expect(m.process.poll() is None or hasattr(m, "killed"), ALIVE, f"a mount ended with {m.process.poll()}: {m.log.read_text()[-500:]}")
        tally.expect("panic" not in m.log.read_text(), ALIVE, f"a mount panicked: {m.log.read_text().partition('panic')[2]}")
    counts, facts = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    for w, work in workers:
        if tally.expect(not w.process.is_alive(), ALIVE, f"{w.name} did not end"):
            its_counts, its_facts, its_checks = json.loads((cell.root / f"{w.name}.json").read_text())
            counts[work].update(its_counts)
            facts[work] += its_facts
            for check, found in its_checks.items():
                tally.add(check, **found)
    for work, count in counts.items():
        tell(f"{work.__name__} {dict(count)}")
    need(not any(w.process.is_alive() for w, _ in workers), "nothing can be read back while a client hangs")
    return counts, facts


def need_successes(counts):
    idle = [work.__name__ for work, count in counts.items() if not any(what.endswith((":ok", ":0")) for what in count)]
    need(not idle, f"nothing ever succeeded for {idle}")


def run(play, options, scene, cell_flags):
    def check(cell):
        tally, done_faults, cut_short = Tally(), [], ""
        try:
            play(cell, tally, done_faults)
        except BaseException as error:
            cut_short = repr(error)
            raise
        finally:
            stop.set()  # or a run that is cut short would leave its workers behind
            save(options.dir, tally.summary(scene, len(done_faults), cut_short))
            for kept in *cell.root.glob("*.log"), *cell.root.glob("*.json"):
                shutil.copy(kept, options.dir)
        return tally.violations()

    main(check, cell_flags, 800)
