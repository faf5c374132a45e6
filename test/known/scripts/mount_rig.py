"""What the scripts on mounts share: a real cell, real mounts, and a relay that can hold a mount's traffic.

They run as root, from the product's root, after `make build`. Exit status 1 means that the bug is there,
and 2 that the script could not tell. Every mount is made in a private mount namespace.
"""
import ctypes, errno, json, os, re, shutil, signal, socket, subprocess, tempfile, threading, time, traceback
from pathlib import Path

PROGRAM = str(Path("bin/ledgerline").resolve())
SMALL = ("--gateways", "1", "--standbys", "0", "--executor-memory", "256MiB")
CLONE_NEWNS, MS_REC, MS_PRIVATE, MNT_FORCE, MNT_DETACH, MS_SYNC = 0x20000, 0x4000, 0x40000, 1, 2, 4

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


class Undecided(Exception):
    pass


def need(holds, why):
    if not holds:
        raise Undecided(why)


def wait(condition, seconds):
    """Whether the condition came to hold in time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def outcome(call, *args):
    """What call returns, or the name of its error, such as "EIO"."""
    try:
        return call(*args)
    except OSError as error:
        return errno.errorcode[error.errno]


def failed(result):
    return isinstance(result, str)


def checked(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), "")


def become(uid, groups=()):
    os.setgroups(list(groups))
    os.setgid(uid)
    os.setuid(uid)


class Child:
    """Runs a function in a forked process, as root or as another user."""

    def __init__(self, call, uid=0, groups=()):
        self.answer, sending = os.pipe()
        self.pid, self.ended = os.fork(), False
        if self.pid == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                if uid:
                    become(uid, groups)
                os.write(sending, json.dumps(outcome(call)).encode())
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(0)
        os.close(sending)

    def done(self):
        self.ended = self.ended or os.waitpid(self.pid, os.WNOHANG)[0] != 0
        return self.ended

    def result(self, seconds=100):
        if not wait(self.done, seconds):
            return "HUNG"
        return json.loads(os.read(self.answer, 1 << 16) or '"DIED"')

    def kill(self):
        if not self.done():
            os.kill(self.pid, signal.SIGKILL)


class Mapping:
    """A shared mapping, made with no call but mmap."""

    def __init__(self, fd, length=4096):
        self.address, self.length = libc.mmap(None, length, 3, 1, fd, 0), length
        need(self.address != ctypes.c_void_p(-1).value, "mmap failed")

    def read(self, offset, length):
        return ctypes.string_at(self.address + offset, length)

    def write(self, offset, data):
        ctypes.memmove(self.address + offset, data, len(data))

    def sync(self):
        checked(libc.msync(self.address, self.length, MS_SYNC))

    def close(self):
        checked(libc.munmap(self.address, self.length))


class Mount:
    def __init__(self, cell, flags, env, point=None):
        self.path = point or Path(tempfile.mkdtemp(prefix="mount-", dir=cell.root))
        self.log = Path(tempfile.mkstemp(suffix=".log", dir=cell.root)[1])
        cell.points.append(self.path)
        self.process = cell.spawn([PROGRAM, "mount", self.path, *flags], self.log, env)
        wait(lambda: self.process.poll() is not None or "ready" in self.log.read_text(), 70)
        need("ready" in self.log.read_text(), "the mount did not start: " + self.log.read_text()[-200:])

    def __truediv__(self, name):
        return self.path / name


class Relay:
    """Carries a mount's connections to the gateways. Nothing passes while hold() is true."""

    def __init__(self, cell, folder=None):
        folder = folder or cell.dir
        self.hold = lambda: False
        self.config = folder / f"relayed-{id(self)}.toml"
        self.config.write_text(re.sub(r"127\.0\.0\.1:(\d+)", self.listen, (folder / "client.toml").read_text()))

    def listen(self, address):
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, args=(listener, int(address[1])), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(source, sink), daemon=True).start()

    def carry(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                while self.hold():
                    time.sleep(0.01)
                sink.sendall(data)
        except OSError:
            pass
        outcome(sink.shutdown, socket.SHUT_RDWR)


class Cell:
    def __init__(self):
        self.root = Path(tempfile.mkdtemp())
        self.root.chmod(0o755)
        self.processes, self.points = [], []

    def start(self, flags, name="cell", seconds=90):
        self.dir = self.root / name
        self.store = self.dir / "contents"
        self.env = {**os.environ, "LEDGERLINE_CONFIG": str(self.dir / "client.toml"), "LEDGERLINE_STORE": ""}
        log = self.root / f"{name}.log"
        self.up = self.spawn([PROGRAM, "up", "--dir", self.dir, *flags], log, {})
        wait(lambda: self.up.poll() is not None or "ready:" in log.read_text(), seconds)
        need("ready:" in log.read_text(), "up was not ready: " + log.read_text()[-200:])

    def spawn(self, command, log, env):
        with log.open("w") as sink:
            self.processes.append(subprocess.Popen(command, env={**self.env, **env}, stdin=subprocess.DEVNULL,
                                                   stdout=sink, stderr=sink, start_new_session=True))
        return self.processes[-1]

    def attempt(self, *args):
        return subprocess.run([PROGRAM, *map(str, args)], env=self.env, capture_output=True, text=True, timeout=150)

    def run(self, *args):
        done = self.attempt(*args)
        need(done.returncode == 0, f"{args[0]} failed: {done.stderr.strip()[-200:]}")
        return done.stdout

    def mount(self, *flags, config=None, point=None, **env):
        if config:
            env["LEDGERLINE_CONFIG"] = str(config)
        return Mount(self, flags, env, point)

    def tmpfs(self, size):
        point = Path(tempfile.mkdtemp(dir=self.root))
        self.points.insert(0, point)
        checked(libc.mount(b"tmpfs", bytes(point), b"tmpfs", 0, f"size={size},mode=700".encode()))
        return point

    def close(self):
        for point in reversed(self.points):
            libc.umount2(bytes(point), MNT_FORCE | MNT_DETACH)  # this also ends the calls that hang
        for process in self.processes:
            if process.poll() is None:
                outcome(os.killpg, process.pid, signal.SIGKILL)
        wait(lambda: all(process.poll() is not None for process in self.processes), 10)
        wait(lambda: shutil.rmtree(self.root, ignore_errors=True) or not self.root.exists(), 10)


def main(check, flags=SMALL, seconds=175):
    """Runs check(cell), which returns what it found wrong: a sentence, or a list of them."""

    def leave(*_):
        raise Undecided("out of time, or stopped")

    os.umask(0o022)
    cell, status = Cell(), 2
    try:
        checked(libc.unshare(CLONE_NEWNS))
        checked(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
        signal.signal(signal.SIGTERM, leave)
        signal.signal(signal.SIGALRM, leave)
        signal.alarm(seconds)
        cell.start(flags)
        found = check(cell)
        found = [line for line in ([found] if isinstance(found, str) else found or []) if line]
        status, last = (1, "BUG: " + " ".join(found)) if found else (0, "ok: the promise held")
    except Undecided as why:
        last = f"undecided: {why}"
    except BaseException as error:
        traceback.print_exc()
        last = f"undecided: {error!r}"
    signal.alarm(0)
    cell.close()
    print(last, flush=True)
    os._exit(status)
