"""What the scripts on the operator's tools share, on top of fleet_rig."""
import datetime
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("test/known/scripts/lib"))
from fleet_rig import BIN, Fleet, Trouble, say, wait_for, whole

CONTROL = "--control" in sys.argv
SMALL = ("--standbys", "0", "--gateways", "1")
OLD_COMMIT = "1270936f"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
for variable in "LEDGERLINE_CONFIG", "LEDGERLINE_STORE":
    os.environ.pop(variable, None)


def need(holds, why):
    if not holds:
        raise Trouble(why)


def within(seconds, condition):
    try:
        return wait_for("", condition, seconds)
    except Trouble:
        return None


def moment():
    """A time for --since that lies after all that has been done, and before all that follows."""
    time.sleep(1.3)
    text = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(0.3)
    return text


def old_release(scene):
    """Builds release 0.7.0 from the history, and returns the folder of its programs. $OLD_BIN names one that is built."""
    if os.environ.get("OLD_BIN"):
        return os.environ["OLD_BIN"]
    source = scene.path("old-release")
    os.mkdir(source)
    subprocess.run("git archive %s | tar -x -C %s" % (OLD_COMMIT, source), shell=True, check=True)
    subprocess.run(["make", "build"], cwd=source, check=True, stdout=subprocess.DEVNULL)
    return os.path.join(source, "bin")


class User:
    """Runs commands with one configuration."""

    def __init__(self, scene, config):
        self.scene, self.config = scene, config

    def attempt(self, *args, seconds=120):
        return self.scene.attempt(*map(str, args), config=self.config, seconds=seconds)

    def run(self, *args, seconds=120):
        return self.scene.run(*map(str, args), config=self.config, seconds=seconds)

    def show(self, *args, seconds=120):
        ok, printed = self.attempt(*args, seconds=seconds)
        say("$ ledgerline %s -> %s\n%s" % (" ".join(map(str, args)), "exit 0" if ok else "failed", printed))
        return ok, printed

    def stat(self, path):
        ok, printed = self.attempt("stat", "--json", path)
        return json.loads(printed) if ok else None

    def put(self, path, text, mtime=None):
        descriptor, local = tempfile.mkstemp(dir=self.scene.dir)
        os.write(descriptor, text.encode())
        os.fchmod(descriptor, 0o644)
        os.close(descriptor)
        if mtime:
            os.utime(local, (mtime, mtime))
        self.run("put", local, path)

    def get(self, path):
        """A file's contents, or None."""
        local = os.path.join(tempfile.mkdtemp(dir=self.scene.dir), "copy")
        ok, self.error = self.attempt("get", path, local)
        return open(local).read() if ok else None

    def status(self):
        ok, printed = self.attempt("status", "--json")
        return json.loads(printed) if ok else {"cells": [{"nodes": [], "alarms": [printed]}]}

    def issue(self, folder, name, *flags):
        out = self.scene.path("user-" + name)
        self.run("cert", "issue", name, "--dir", folder, "--out", out, *flags)
        return User(self.scene, os.path.join(out, "client.toml"))


def is_free(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) != 0


def free_place():
    """Returns the number below some hosts, and a first port that is free on them."""
    for _ in range(20):
        first, port = random.randint(1, 230), random.randint(11000, 11600)
        if all(is_free("127.0.28.%d" % (first + i), p) for i in range(1, 6) for p in [*range(port, port + 60), port + 384]):
            return first, port
    raise Trouble("the ports are taken")


class Site(Fleet):
    """A deployment on loopback addresses, in which each machine has its own copy of its folder."""

    def __init__(self, scene, names, settings="", **fields):
        first, port = free_place()
        super().__init__(scene, "rated_load = 20000\nfirst_port = %d\n" % port + settings)
        self.network, self.hosts = "127.0.28.", first
        self.admin = User(scene, self.config)
        for name in names:
            self.list(name, **fields)

    def flags(self, name):
        return ["--machine", self.scene.path("etc", name), "--data", self.scene.path("disks", name)]

    def copy(self, *names, source=None):
        for name in names:
            shutil.copytree(os.path.join(source or self.dir, "machines", name), self.scene.path("etc", name), dirs_exist_ok=True)

    def begin(self):
        say(self.deploy())
        self.copy(*self.machines)
        self.boot(*self.machines)
        self.await_whole()

    def stop(self, *names):
        for name in names:
            self.wardens[name].terminate()
        for name in names:
            self.scene.stop(self.wardens.pop(name))

    def is_whole(self):
        return all(whole(cell) and not cell.get("stale") for cell in self.scene.cells(self.config))

    def await_whole(self, seconds=120):
        wait_for("whole cells", self.is_whole, seconds)

    def apply(self, seconds=150, folder=None):
        """Returns whether it succeeded, or None if it had not ended; and what it printed."""
        process = self.scene.start("deploy", self.file(), "--dir", folder or self.dir, "--apply")
        try:
            return process.wait(seconds) == 0, self.scene.printed(process).strip()
        except subprocess.TimeoutExpired:
            self.scene.stop(process)
            return None, self.scene.printed(process).strip()


def failure_of(call, **arguments):
    try:
        call(**arguments)
    except Exception as error:
        return str(error)


def up_with_faults(scene, *flags):
    """Starts `up` from bin/faults. Returns its administrator, and a function that posts orders (internal/fault/control)."""
    os.mkdir(scene.path("faults"))
    os.environ["LEDGERLINE_FAULTS"] = scene.path("faults")
    scene.programs = os.path.join(BIN, "faults")
    admin = User(scene, scene.up("cell", *flags).config)

    def post(*orders):
        with open(scene.path("faults", "orders"), "a") as file:
            file.write(json.dumps([dict(order, ID=n + 1) for n, order in enumerate(orders)]) + "\n")

    return admin, post
