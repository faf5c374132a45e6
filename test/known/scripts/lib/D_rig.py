"""A deployment in which each machine has its own copy of its folder, as the manual describes it."""
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib

sys.dont_write_bytecode = True
from fleet_rig import Fleet, Trouble, say, wait_for, whole

CONTROL = "--control" in sys.argv


class Site(Fleet):
    def __init__(self, scene, names, settings="", **fields):
        super().__init__(scene, 'rated_load = 20000\n' + settings)
        for name in names:
            self.list(name, **fields)

    def flags(self, name):
        return ["--machine", self.scene.path("etc", name), "--data", self.scene.path("disks", name)]

    def copy(self, *names, source=None, to=None):
        for name in names:
            shutil.copytree(os.path.join(source or self.dir, "machines", name), self.scene.path("etc", to or name), dirs_exist_ok=True)

    def begin(self):
        say(self.deploy())
        self.copy(*self.machines)
        self.boot(*self.machines)
        self.await_whole()

    def is_whole(self):
        return all(whole(cell) and not cell.get("stale") for cell in self.scene.cells(self.config))

    def await_whole(self, seconds=90):
        wait_for("whole cells", self.is_whole, seconds)

    def apply(self, seconds=100, folder=None):
        """Returns whether it succeeded, or None if it had not ended; and what it printed."""
        process = self.scene.start("deploy", self.file(), "--dir", folder or self.dir, "--apply")
        try:
            return process.wait(seconds) == 0, self.scene.printed(process).strip()
        except subprocess.TimeoutExpired:
            self.scene.stop(process)
            return None, self.scene.printed(process).strip()

    def must_apply(self, **options):
        ok, printed = self.apply(**options)
        say(printed)
        if not ok:
            raise Trouble("--apply failed")

    def layout(self, folder=None):
        with open(os.path.join(folder or self.dir, "layout.toml"), "rb") as file:
            return tomllib.load(file)

    def do(self, *args):
        return self.scene.attempt(*args, config=self.config)

    def must(self, *args):
        return self.scene.run(*args, config=self.config)

    def status(self):
        return self.do("status")[1]

    def takes_writes(self, seconds, under=""):
        deadline = time.time() + seconds
        while time.time() < deadline:
            if self.do("mkdir", "%s/probe-%d" % (under, time.time_ns()))[0]:
                return True
            time.sleep(0.5)
        return False


def within(seconds, condition):
    try:
        return wait_for("", condition, seconds)
    except Trouble:
        return None


class Load:
    """Writers that record what was confirmed. `enter` goes before their commands."""

    def __init__(self, scene, config):
        self.scene, self.config, self.writers, self.records = scene, config, [], []
        self.program = scene.path("D_load")
        source = os.path.join(os.path.dirname(os.path.realpath(__file__)), "D_load", "main.go")
        subprocess.run(["go", "build", "-o", self.program, source], check=True)

    def write(self, under, gateway=0, enter=()):
        self.records.append(self.scene.path("record-%d" % len(self.records)))
        self.writers.append(subprocess.Popen([*enter, self.program, "write", self.config, under, self.records[-1], str(gateway)]))
        self.scene.processes.append(self.writers[-1])

    def stop(self):
        for writer in self.writers:
            self.scene.stop(writer)

    def lines(self, kind):
        return [[line.strip() for line in open(record) if line.startswith(kind)] if os.path.exists(record) else [] for record in self.records]

    def check(self, enter=()):
        return json.loads(subprocess.run([*enter, self.program, "check", self.config, *self.records], stdout=subprocess.PIPE, timeout=60, check=True).stdout)


def add_machine(site, name, **fields):
    """Lists a machine, and sets it up while --apply waits for it."""
    site.list(name, **fields)
    shutil.rmtree(os.path.join(site.folders, name), ignore_errors=True)
    run = site.scene.start("deploy", site.file(), "--dir", site.dir, "--apply")
    wait_for("the folder of " + name, lambda: os.path.exists(os.path.join(site.folders, name, "ledgerline.service")))
    site.copy(name)
    site.boot(name)
    ended = run.wait(100)
    say(site.scene.printed(run).strip())
    if ended != 0:
        raise Trouble("--apply failed")
