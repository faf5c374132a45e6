"""What the scripts on the trash and the store share, on top of mount_rig."""
import sys, tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv


def said(done):
    return f"exit {done.returncode}, {(done.stdout + done.stderr).strip()[-260:]!r}"


def put(cell, path, data):
    local = Path(tempfile.mkstemp(dir=cell.root)[1])
    local.write_bytes(data)
    local.chmod(0o644)
    cell.run("put", local, path)
