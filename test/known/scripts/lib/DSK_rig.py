"""A load whose answers are checked against a model, and a look at the executors' folders."""
import json, os, signal, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("test/known/scripts/lib"))
from fleet_rig import Trouble, say, whole

HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv
BEGAN = time.time()


def note(*words):
    say("%5.1f" % (time.time() - BEGAN), *words)


def sh(*args):
    done = subprocess.run(args, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        raise Trouble("%s: %s" % (" ".join(args), done.stdout))
    return done.stdout.strip()


def built(scene, name):
    if not os.path.exists(scene.path(name)):
        sh("go", "build", "-o", scene.path(name), os.path.join(HERE, name, "main.go"))
    return scene.path(name)


class Talker:
    def talk_to(self, *args):
        self.process = subprocess.Popen(args, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)

    def tell(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


class Load(Talker):
    def __init__(self, scene, config, **flags):
        self.talk_to(built(scene, "DSK_load"), "-config", config, *["-%s=%s" % pair for pair in flags.items()])
        scene.processes.append(self.process)
        self.tell("stats")


def user_of(scene, folder, config):
    """Returns the configuration of an ordinary user, who may write in /d."""
    scene.run("mkdir", "/d", config=config)
    scene.run("chmod", "777", "/d", config=config)
    scene.run("cert", "issue", "alice", "--uid", "1000", "--gid", "1000", "--dir", folder, "--out", scene.path("alice"))
    return scene.path("alice", "client.toml")


def executors(cell):
    return [n for n in cell["nodes"] if n["kind"] == "executor"]


def healed(cell):
    return whole(cell) and all(n.get("store") == "current" for n in executors(cell))


def brief(cell):
    return "voting %s at %s: " % (cell.get("voting"), cell["checkpoint"]) + " ".join(
        "%s.%s/%s/%s" % (n["id"], n["incarnation"], n["role"], n.get("store", "")) for n in executors(cell) if n["role"] != "standby" or n.get("store") != "current"
    ).replace("/active/current", "*") + " " + str(cell["alarms"])


def kill(node, how=signal.SIGKILL):
    try:
        if node["pid"]:
            os.kill(node["pid"], how)
    except ProcessLookupError:
        pass


def files_in(folder):
    return sorted(os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names)


def mib_in(folder):
    total = 0
    for path in files_in(folder):
        try:
            total += os.lstat(path).st_blocks * 512
        except OSError:
            pass
    return total >> 20


