"""The programs of an earlier release, built from the repository's history."""
import fcntl, subprocess
from pathlib import Path

COMMITS = {"0.4.0": "95de1ea", "0.5.0": "5b613b91"}


def previous_programs(release="0.4.0"):
    """Returns their folder. Scripts that run side by side share one build."""
    folder = Path("bin", COMMITS[release]).resolve()
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            build = 'tree=$(mktemp -d); trap "rm -rf $tree" EXIT; git archive "$0" | tar -x -C "$tree"; make -s -C "$tree" build; cp -aT "$tree/bin" "$1.new"; mv "$1.new" "$1"'
            subprocess.run(["bash", "-eo", "pipefail", "-c", build, COMMITS[release], folder], check=True)
    return str(folder)
