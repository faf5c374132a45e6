"""A cell of the lying builds, on one machine or several, under a light load whose answers are recorded."""
import json, os, signal, subprocess, time
from fleet_rig import BIN, Fleet, say, whole

HERE = os.path.dirname(os.path.abspath(__file__))


class Cell:
    def __init__(self, scene, machines="", variants=None, flags=(), settings="", fields=None):
        self.scene, self.machines, self.orders, self.began = scene, machines, 0, time.time()
        scene.programs = os.path.join(BIN, "faults")
        os.mkdir(scene.path("faults"))
        os.environ["LEDGERLINE_FAULTS"] = scene.path("faults")
        self.loader, self.records, self.loads = os.environ.get("Z_LOAD"), [], []
        if not self.loader:
            self.loader = scene.path("Z_load")
            subprocess.run(["go", "build", "-o", self.loader, os.path.join(HERE, "Z_load", "main.go")], check=True)
        if machines:
            self.fleet = Fleet(scene, ("variants = %s\n" % json.dumps(variants) if variants else "") + settings)
            for name in machines:
                self.fleet.list(name, **(fields or {}).get(name, {}))
            self.fleet.deploy()
            self.fleet.boot(*machines)
            self.config = self.fleet.config
        else:
            self.up = scene.up("cell", *(["--variants", ",".join(variants)] if variants else []), *flags)
            self.config = self.up.config
        self.wait("a whole cell", whole)
        scene.run("mkdir", "/z", config=self.config)

    def load(self, gateways=2):
        for gateway in range(gateways):
            self.records.append(self.scene.path("record-%d" % len(self.records)))
            self.loads.append(subprocess.Popen([self.loader, "write", self.config, "/z", self.records[-1], str(gateway)]))
            self.scene.processes.append(self.loads[-1])

    def check(self):
        return json.loads(subprocess.run([self.loader, "check", self.config, *self.records], stdout=subprocess.PIPE, timeout=60).stdout)

    def lie(self, variant, *kinds):
        """Replaces the orders. Each is a kind or a whole setting, for every executor of the variant."""
        orders = []
        for kind in kinds:
            self.orders += 1
            orders.append(dict(kind if isinstance(kind, dict) else {"Kind": kind}, ID=self.orders, Variant=variant))
        with open(self.scene.path("faults", "orders"), "a") as file:
            file.write(json.dumps(orders) + "\n")

    def status(self):
        return self.scene.cells(self.config)[0]

    def wait(self, what, condition, seconds=60):
        return self.scene.await_cell(self.config, what, condition, seconds)

    def becomes(self, condition, seconds):
        deadline = time.time() + seconds
        while time.time() < deadline:
            cell = self.status()
            if cell["nodes"] and condition(cell):
                return True
            time.sleep(0.5)
        return False

    def do(self, *args, **options):
        return self.scene.attempt(*args, config=self.config, **options)

    def show(self):
        say(self.do("status")[1])

    def note(self, *words):
        say("%5.1f" % (time.time() - self.began), *words)

    def crash(self):
        if self.machines:
            self.fleet.switch_off(*list(self.fleet.wardens))
        else:
            self.scene.stop(self.up, signal.SIGKILL)
        time.sleep(0.7)

    def restart(self):
        if self.machines:
            self.fleet.boot(*[name for name in self.machines if name not in self.fleet.wardens])
        else:
            self.up = self.scene.start("up", "--dir", self.scene.path("cell"))


def executors(cell):
    return [n for n in cell["nodes"] if n["kind"] == "executor"]


def healed(cell):
    return whole(cell) and all(n.get("store") == "current" for n in executors(cell))


def brief(cell):
    return "voting %s at %s: " % (cell.get("voting"), cell["checkpoint"]) + " ".join(
        "%s/%s/%s/%s@%s" % (n["id"], n["variant"], n.get("machine"), n["role"], n.get("checkpoint")) for n in executors(cell)) + " " + str(cell["alarms"])


def kill(node, how=signal.SIGKILL):
    try:
        if node["pid"]:
            os.kill(node["pid"], how)
    except ProcessLookupError:
        pass
