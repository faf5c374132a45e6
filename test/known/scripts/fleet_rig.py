"""What the scripts on operations share. They are run from the product's root, after `make build`.

A script exits with 1 while its bug is there, with 0 once it is gone, and with 2 if it could not set its scene.
"""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BIN = os.path.abspath("bin")


class Trouble(Exception):
    """The scene could not be set, which says nothing about the bug."""


def say(*words):
    print(*words, flush=True)


def wait_for(what, condition, seconds=60):
    deadline = time.time() + seconds
    while time.time() < deadline:
        value = condition()
        if value:
            return value
        time.sleep(0.2)
    raise Trouble("waited %d s for %s" % (seconds, what))


def whole(cell):
    return cell.get("voting") == 3 and not any(
        n["role"] in ("down", "rebuilding") or n.get("flushing") or n.get("outdated") or not n["pid"] for n in cell["nodes"])


def having(cell, role):
    return [n for n in cell["nodes"] if n["role"] == role]


class Scene:
    """A temporary folder, and the processes and mounts that a script has started."""

    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="ledgerline-r-")
        os.chmod(self.dir, 0o755)
        self.processes, self.mounts = [], []
        self.programs = BIN

    def path(self, *names):
        return os.path.join(self.dir, *names)

    def command(self, args, config=None):
        return [os.path.join(self.programs, "ledgerline")] + (["--config", config] if config else []) + list(args)

    def attempt(self, *args, config=None, seconds=120):
        """Returns whether a command succeeded, and all that it printed."""
        done = subprocess.run(self.command(args, config), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                              timeout=seconds, cwd=self.dir)
        return done.returncode == 0, done.stdout.strip()

    def run(self, *args, config=None, seconds=120):
        ok, printed = self.attempt(*args, config=config, seconds=seconds)
        if not ok:
            raise Trouble("ledgerline %s: %s" % (" ".join(args), printed))
        return printed

    def start(self, *args, config=None):
        log = self.path("process-%d.log" % len(self.processes))
        with open(log, "w") as output:
            process = subprocess.Popen(self.command(args, config), stdout=output, stderr=output, start_new_session=True, cwd=self.dir)
        process.log = log
        self.processes.append(process)
        return process

    def printed(self, process):
        with open(process.log) as log:
            return log.read()

    def ready(self, process, seconds=90):
        def said():
            if process.poll() is not None:
                raise Trouble("it ended: " + self.printed(process))
            return any(line.startswith("ready") for line in self.printed(process).splitlines())
        wait_for("`ready`", said, seconds)
        return process

    def up(self, name, *flags):
        """Returns the process once it is ready. Its administrator's configuration is process.config."""
        process = self.start("up", "--dir", self.path(name), "--executor-memory", "256MiB", *flags)
        process.config = self.path(name, "client.toml")
        return self.ready(process)

    def stop(self, process, how=signal.SIGTERM):
        if process.poll() is None:
            process.send_signal(how)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def cells(self, config):
        ok, printed = self.attempt("status", "--json", config=config)
        return json.loads(printed)["cells"] if ok else [{"nodes": [], "alarms": [printed], "checkpoint": 0}]

    def await_cell(self, config, what, condition, seconds=60):
        def met():
            cell = self.cells(config)[0]
            return cell if cell["nodes"] and condition(cell) else None
        return wait_for(what, met, seconds)

    def mount(self, config, name):
        os.makedirs(self.path(name), exist_ok=True)
        self.mounts.append(self.path(name))
        return self.ready(self.start("mount", self.path(name), config=config))

    def close(self):
        for process in reversed(self.processes):
            self.stop(process)
        for mount in reversed(self.mounts):
            subprocess.run(["umount", "-l", mount], stderr=subprocess.DEVNULL)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


class Fleet:
    """A deployment whose machines are loopback addresses. Each warden reads its folder where deploy writes it."""

    def __init__(self, scene, settings=""):
        self.scene, self.settings = scene, 'executor_memory = "256 MiB"\n' + settings
        self.network = "127.%d.%d." % (random.randint(1, 250), random.randint(1, 250))
        self.machines, self.wardens, self.hosts = {}, {}, 0
        self.dir = scene.path("deployment")
        self.config = os.path.join(self.dir, "client.toml")

    def list(self, name, **fields):
        """Puts a machine in the cluster file, with an address that no other has had."""
        self.hosts += 1
        self.machines[name] = dict({"name": name, "host": self.network + str(self.hosts), "cores": 8}, **fields)

    def file(self):
        with open(self.scene.path("machines.toml"), "w") as file:
            file.write(self.settings + "\n")
            for fields in self.machines.values():
                file.write("[[machines]]\n" + "".join("%s = %s\n" % (key, json.dumps(value)) for key, value in fields.items()))
        return file.name

    def try_deploy(self):
        return self.scene.attempt("deploy", self.file(), "--dir", self.dir)

    def deploy(self):
        return self.scene.run("deploy", self.file(), "--dir", self.dir)

    def flags(self, name):
        return ["--machine", os.path.join(self.dir, "machines", name), "--data", self.scene.path("disks", name)]

    def boot(self, *names):
        for name in names:
            self.wardens[name] = self.scene.start("warden", *self.flags(name))

    def switch_off(self, *names):
        for name in names:
            self.wardens[name].kill()
        for name in names:
            self.wardens.pop(name).wait()

    def destroy(self, *names):
        self.switch_off(*[name for name in names if name in self.wardens])
        time.sleep(0.3)
        for name in names:
            shutil.rmtree(self.scene.path("disks", name))

    def await_cell(self, what, condition, seconds=60):
        return self.scene.await_cell(self.config, what, condition, seconds)


class Network:
    """A network namespace for each machine, and one for the switch, which has the bridges "one" and "two"."""

    def __init__(self, scene, hosts):
        self.scene, self.plain, self.holders = scene, scene.command, {}
        self.hold("switch")
        for bridge in ("one", "two"):
            self.ip("switch", "link add %s up type bridge" % bridge)
        for name, host in hosts.items():
            self.hold(name)
            self.ip("switch", "link add port-%s up master one type veth peer name eth0 netns %d" % (name, self.holders[name].pid))
            for order in ("link set lo up", "address add %s/24 dev eth0" % host, "link set eth0 up"):
                self.ip(name, order)

    def hold(self, name):
        self.holders[name] = subprocess.Popen(["unshare", "--net", "sleep", "600"])
        self.scene.processes.append(self.holders[name])
        wait_for("a namespace", lambda: os.readlink("/proc/%d/ns/net" % self.holders[name].pid) != os.readlink("/proc/self/ns/net"))

    def enter(self, name):
        return ["nsenter", "--net", "--target", str(self.holders[name].pid)]

    def ip(self, name, order):
        subprocess.run(self.enter(name) + ["ip"] + order.split(), check=True)

    def plug(self, names, bridge):
        for name in names:
            self.ip("switch", "link set port-%s master %s" % (name, bridge))

    def on(self, name):
        """Has the scene's commands run on a machine from now on."""
        self.scene.command = lambda args, config=None: self.enter(name) + self.plain(args, config)
        return self.scene

    def write_on_both_sides(self, machines, config):
        """Returns the paths that were confirmed on one machine's side of a partition, and are denied on the other's."""
        confirmed = {}
        deadline = time.time() + 30
        while len(confirmed) < 2 and time.time() < deadline:
            for machine in set(machines) - set(confirmed):
                path = "/made-on-%s-%d" % (machine, time.time())
                ok, printed = self.on(machine).attempt("mkdir", "--json", path, config=config)
                if ok:
                    confirmed[machine] = path
                    say("  confirmed: %s, as inode %d" % (path, json.loads(printed)["inode"]))
        if not confirmed:
            raise Trouble("neither side serves")
        denied = [path for machine, path in confirmed.items() for other in set(confirmed) - {machine}
                  if "NOT_FOUND" in self.on(other).attempt("stat", path, config=config)[1]]
        say("  answered NOT_FOUND on the other side:", denied)
        return denied


def main(play):
    """play returns its finding, or None if the promise held."""
    scene = Scene()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        finding = play(scene)
    except Exception:
        traceback.print_exc()
        finding = Trouble
    finally:
        scene.close()
    if finding is Trouble:
        say("NO VERDICT: the scene could not be set")
        sys.exit(2)
    say("BUG: " + finding if finding else "HELD")
    sys.exit(1 if finding else 0)
