"""What the scripts VAR* share: X_rig's small real cell, and the client VAR_load."""
import os, subprocess, sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("test/known/scripts/lib").resolve()))
from X_rig import PROGRAM, need, wait

SMALL = ["--standbys", "1", "--gateways", "1", "--rotate-every", "0"]


def user(cell, name, uid):
    """Issues a plain user's certificate, and returns her client.toml."""
    out = cell.root / name
    said = cell.run("cert", "issue", name, "--dir", cell.dir, "--out", out, "--uid", uid, "--gid", uid)
    need((out / "client.toml").exists(), "no certificate was issued: " + said)
    return str(out / "client.toml")


def command(config, *arguments, seconds=60):
    """Returns a command's exit status and what it printed."""
    done = subprocess.run([PROGRAM, "--config", config, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=seconds)
    return done.returncode, (done.stdout + done.stderr).strip()


def must(config, *arguments):
    status, said = command(config, *arguments)
    need(status == 0, f"{arguments} failed: {said}")
    return said


def start_load(cell, config, *arguments):
    program = cell.root / "VAR_load"
    if not program.exists():
        built = subprocess.run(["go", "build", "-o", program, Path(__file__).resolve().parent / "VAR_load/main.go"])
        need(built.returncode == 0, "VAR_load did not build")
    return cell.spawn(program, config, *arguments)


def load(cell, config, *arguments, seconds=150):
    process = start_load(cell, config, *arguments)
    need(wait(lambda: process.poll() is not None, seconds) and process.returncode == 0, "the load failed: " + process.text())
    print(process.text(), end="", flush=True)


def executor(cell, variant):
    return next((node for node in cell.executors() if node["variant"] == variant), {})


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def memory_mib(pid, field):
    """The field is VmRSS for what a process holds now, and VmHWM for the most that it has held."""
    line = next(line for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith(field))
    return int(line.split()[1]) // 1024
