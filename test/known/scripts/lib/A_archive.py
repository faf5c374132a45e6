"""What the scripts on the archive's commands share, on top of mount_rig's cell."""
import json, sys

CONTROL = "--control" in sys.argv


def stat(cell, path):
    done = cell.attempt("stat", "--json", path)
    return json.loads(done.stdout) if done.returncode == 0 else None
