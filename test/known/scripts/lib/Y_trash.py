"""What the scripts on the trash and the store share, on top of mount_rig."""
import datetime, json, sys, tempfile, time
from pathlib import Path

from mount_rig import need, wait

CONTROL = "--control" in sys.argv
ALICE, BOB = 1000, 2000


def moment():
    """A time for --since that lies after all that has been done, and before all that follows."""
    time.sleep(1.3)
    text = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(0.3)
    return text


def said(done):
    return f"exit {done.returncode}, {(done.stdout + done.stderr).strip()[-260:]!r}"


def stat(cell, path):
    done = cell.attempt("stat", "--json", path)
    return json.loads(done.stdout) if done.returncode == 0 else None


def put(cell, path, data):
    local = Path(tempfile.mkstemp(dir=cell.root)[1])
    local.write_bytes(data)
    local.chmod(0o644)
    cell.run("put", local, path)


def get(cell, path):
    """A file's contents, or the error as a string."""
    local = Path(tempfile.mkdtemp(dir=cell.root)) / "copy"
    done = cell.attempt("get", path, local)
    return local.read_bytes() if done.returncode == 0 else done.stderr.strip()[-200:]


def user(cell, uid, *flags):
    """Returns a function that runs a command with a user's certificate."""
    folder = cell.root / f"user-{uid}"
    cell.run("cert", "issue", f"user-{uid}", "--dir", cell.dir, "--out", folder, "--uid", uid, "--gid", uid, *flags)
    return lambda *args: cell.attempt("--config", folder / "client.toml", *args)


def stop(cell):
    cell.up.terminate()
    need(wait(lambda: cell.up.poll() is not None, 40), "up did not stop")
