"""The programs of release 0.4.0, built from the repository's history."""
import fcntl, subprocess
from pathlib import Path

RELEASE = "95de1ea"


def previous_programs():
    """Returns their folder. Scripts that run side by side share one build."""
    folder = Path("bin", RELEASE).resolve()
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            build = 'tree=$(mktemp -d); trap "rm -rf $tree" EXIT; git archive "$0" | tar -x -C "$tree"; make -s -C "$tree" build; cp -aT "$tree/bin" "$1.new"; mv "$1.new" "$1"'
            subprocess.run(["bash", "-eo", "pipefail", "-c", build, RELEASE, folder], check=True)
    return str(folder)
