"""What the scripts on the archive's commands share, on top of mount_rig's cell."""
import json, sys
from mount_rig import PROGRAM

CONTROL = "--control" in sys.argv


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
