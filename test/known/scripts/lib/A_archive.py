"""What the scripts on the archive's commands share, on top of mount_rig's cell."""
import json, os, subprocess, sys
from mount_rig import PROGRAM, need

CONTROL = "--control" in sys.argv
MIB = 1 << 20


def start(cell, *args, config=None):
    """Starts a command in the background. finish() returns its status and all that it printed."""
    log = cell.root / f"command-{len(cell.processes)}.log"
    process = cell.spawn([PROGRAM, *args], log, {"LEDGERLINE_CONFIG": str(config)} if config else {})
    process.log = log
    return process


def finish(process, seconds=120):
    return process.wait(seconds), process.log.read_text(errors="replace").strip()


def stat(cell, path):
    done = cell.attempt("stat", "--json", path)
    return json.loads(done.stdout) if done.returncode == 0 else None


def holes(folder, count, size, prefix="hole"):
    """Files that take time to copy, and no disk."""
    folder.mkdir(parents=True, exist_ok=True)
    for i in range(count):
        with open(folder / f"{prefix}{i:05}", "wb") as file:
            file.write(b"%d" % i)
            file.truncate(size)


def folders_in_order(top, count):
    """Makes folders, and returns them in the order in which put meets them."""
    for i in range(count):
        (top / f"d{i}").mkdir(parents=True)
    return [top / name for name in os.listdir(top)]


def damage(cell, path):
    """Changes one byte of a file's stored contents."""
    with open(cell.store / stat(cell, path)["locator"].split("+")[0], "r+b") as blob:
        first = blob.read(1)
        blob.seek(0)
        blob.write(bytes([first[0] ^ 0xFF]))


def alarm(cell):
    return "damaged or missing" in cell.attempt("status").stdout


def user(cell, name, uid, gid, groups=()):
    more = ["--groups", ",".join(map(str, groups))] if groups else []
    cell.run("cert", "issue", name, "--dir", cell.dir, "--out", cell.root / name, "--uid", uid, "--gid", gid, *more)
    return cell.root / name / "client.toml"


def nodes(cell):
    return [{**node, "cell": one["name"]} for one in json.loads(cell.attempt("status", "--json").stdout)["cells"] for node in one["nodes"]]


def shell(*args):
    done = subprocess.run(list(map(str, args)), capture_output=True, text=True)
    need(done.returncode == 0, f"{args[0]} failed: {done.stderr.strip()[-200:]}")
    return done.stdout
