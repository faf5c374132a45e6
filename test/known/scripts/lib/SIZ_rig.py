"""What the scripts SIZ* share: X_rig's small real cell, the client SIZ_load, and a command's peak of memory."""
import os, subprocess, sys, tempfile
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("test/known/scripts/lib").resolve()))
from X_rig import PROGRAM, need, wait

SMALL = ["--standbys", "0", "--variants", "lsm,btree,isam", "--gateways", "1", "--rotate-every", "0", "--executor-memory", "1G", "--rated-load", "128000"]


def in_memory(gib):
    """Has the cell lie in /dev/shm, so that it takes no disk."""
    free = int(next(line for line in open("/proc/meminfo") if line.startswith("MemAvailable")).split()[1]) << 10
    room = os.statvfs("/dev/shm")
    if min(free, room.f_bavail * room.f_frsize) < gib << 30:
        print(f"undecided: this needs {gib} GiB of free memory, and as much in /dev/shm")
        sys.exit(2)
    tempfile.tempdir = "/dev/shm"


def command(cell, *arguments, seconds=120):
    """Returns a command's exit status and what it printed."""
    done = subprocess.run([PROGRAM, "--config", cell.config, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=seconds)
    return done.returncode, (done.stdout + done.stderr).strip()


def must(cell, *arguments):
    status, said = command(cell, *arguments)
    need(status == 0, f"{arguments} failed: {said}")
    return said


def start_load(cell, *arguments):
    program = cell.root / "SIZ_load"
    if not program.exists():
        built = subprocess.run(["go", "build", "-o", program, Path(__file__).resolve().parent / "SIZ_load/main.go"])
        need(built.returncode == 0, "SIZ_load did not build")
    return cell.spawn(program, cell.config, *arguments)


def load(cell, *arguments, seconds=200):
    process = start_load(cell, *arguments)
    need(wait(lambda: process.poll() is not None, seconds) and process.returncode == 0, "the load failed: " + process.text())
    print(process.text(), end="", flush=True)


def stop(cell):
    cell.up.terminate()
    need(wait(lambda: cell.up.poll() is not None, 60), "the cell did not stop")


def reap(process):
    """Waits for a process, and returns its exit status, its peak of memory in MiB, and its seconds of processor time."""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    return process.returncode, usage.ru_maxrss // 1024, usage.ru_utime + usage.ru_stime


def begin_sowing(cell, files, flags, locators=False):
    """Has the lab's programs compute the stores of a large cell."""
    for step in (["bin/ledgerline-lab", "sow", "workloads/browse.json", cell.root / "sowing", "--files", files, *["--locators"] * locators],
                 [PROGRAM, "import", cell.root / "sowing", "--dir", cell.dir, *flags]):
        done = subprocess.run(list(map(str, step)), capture_output=True, text=True)
        need(done.returncode == 0, f"{step[1]} failed: {done.stderr}")
    cell.up = cell.spawn("bin/faults/ledgerline", "up", "--dir", cell.dir)


def sow(cell, files):
    """Starts the release's programs on a cell that has been sown."""
    begin_sowing(cell, files, SMALL)
    need(wait(lambda: "ready" in cell.up.text() and cell.whole(), 150), "the cell was not sown in time")
    stop(cell)
    cell.start()
    need(wait(cell.whole, 60), "the sown cell did not start again")
