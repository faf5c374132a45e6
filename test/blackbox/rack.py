"""Machines that can lose their power and their cable. Each has a network namespace and a powerdisk of its own."""
from tally import tell
from fleet_rig import BIN, Fleet, Trouble, wait_for
from mount_rig import CLONE_NEWNS, MS_PRIVATE, MS_REC, checked, libc, outcome
import os
import signal
import subprocess
import time

CLONE_NEWNET = 0x40000000
NETWORK = "10.77.0."


def run(*command: str, given: str = "") -> str:
    done = subprocess.run(command, input=given, capture_output=True, text=True)
    if done.returncode:
        raise Trouble(f"{command}: {done.stderr}")
    return done.stdout.strip()


def isolate() -> None:
    """Gives this process mounts and a network of its own, with a switch for the machines."""
    checked(libc.unshare(CLONE_NEWNS | CLONE_NEWNET))
    checked(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
    run("ip", "-batch", "-", given=f"link set lo up\nlink add switch type bridge\naddr add {NETWORK}254/24 dev switch\nlink set switch up\n")


class Disk:
    def __init__(self, rack: "Rack", name: str, gibibytes: int, cheat: str) -> None:
        self.point, device = rack.scene.path("volumes", name), rack.scene.path("devices", name)
        os.makedirs(self.point)
        os.makedirs(device)
        self.image = device + "/image"
        self.server = subprocess.Popen([BIN + "/powerdisk", "-gib", str(gibibytes), "-cheat", cheat, device],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, start_new_session=True)
        self.server.stdout.readline()
        rack.scene.mounts += [device, self.point]
        run("mkfs.ext4", "-q", "-F", "-b", "4096", "-m", "0", "-E", "nodiscard", self.image)
        self.mount()

    def order(self, word: str) -> str:
        print(word, file=self.server.stdin)
        return self.server.stdout.readline().strip()

    def mount(self) -> None:
        """Takes a new loop device, since a process that survived the cut may hold the last one."""
        loop = run("losetup", "--find", "--show", self.image)
        try:
            run("mount", "-o", "noinit_itable", loop, self.point)
        finally:
            run("losetup", "--detach", loop)  # once it is unmounted

    def remount(self) -> None:
        run("umount", "--lazy", self.point)
        self.mount()


class Rack(Fleet):
    """A deployment, and a disk named "store" for the contents."""

    def __init__(self, scene, names: str, settings: str, gibibytes: int, cheat: str) -> None:
        super().__init__(scene)
        self.network, self.settings, self.cables = NETWORK, settings, {}
        self.disks = {name: Disk(self, name, gibibytes, cheat) for name in [*names, "store"]}
        self.store = self.disks["store"].point + "/contents"
        os.mkdir(self.store, 0o700)
        for name in names:
            self.list(name)
            self.plug_in(name)

    def plug_in(self, name: str) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"], start_new_session=True)
        self.scene.processes.append(holder)
        space = f"/proc/{holder.pid}/ns/net"
        wait_for("a network namespace", lambda: os.readlink(space) != os.readlink("/proc/self/ns/net"))
        self.cables[name] = ["nsenter", "--net=" + space]
        run("ip", "-batch", "-", given=f"link add to-{name} type veth peer name eth0 netns {holder.pid}\nlink set to-{name} master switch up\n")
        run(*self.cables[name], "ip", "-batch", "-", given=f"link set lo up\naddr add {self.machines[name]['host']}/24 dev eth0\nlink set eth0 up\n")

    def spawn(self, name: str, *command: str) -> subprocess.Popen:
        with open(self.scene.path(name + ".log"), "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, cwd=self.scene.dir,
                                       env={**os.environ, "LEDGERLINE_CONFIG": self.config})
        self.scene.processes.append(process)
        return process

    def boot(self, *names: str) -> None:
        for name in names:
            self.wardens[name] = self.spawn("warden-" + name, *self.cables[name], self.scene.programs + "/ledgerline", "warden",
                                            "--machine", os.path.join(self.folders, name), "--data", self.disks[name].point + "/data")

    def signal(self, how: signal.Signals, *names: str) -> None:
        for name in names:
            outcome(os.killpg, self.wardens[name].pid, how)

    def drop(self, name: str, *rules: str) -> None:
        """Has a machine drop the packets that match rules such as "input ip saddr A", and no others."""
        chains = "".join(f"add chain ip cut {hook} {{ type filter hook {hook} priority 0; }}\n" for hook in ("input", "output"))
        run(*self.cables[name], "nft", "-f", "-", given="flush ruleset\nadd table ip cut\n" + chains + "".join(f"add rule ip cut {rule} drop\n" for rule in rules))

    def cut_power(self, names: list[str], hang_s: float, with_store: list[subprocess.Popen]) -> None:
        """The flushes hang first while all runs on, so an answer that does not wait for its flush gets out."""
        for name in names:
            self.disks[name].order("hang")
        time.sleep(hang_s)
        machines = [name for name in names if name in self.machines]
        self.signal(signal.SIGSTOP, *machines)
        for name in machines:
            self.drop(name, "output")
        self.signal(signal.SIGKILL, *machines)
        for process in with_store if "store" in names else []:
            process.kill()
        tell("  unflushed blocks lost: " + ", ".join(f"{name} {self.disks[name].order('cut')}" for name in names))
        for name in machines:
            self.wardens[name].wait()
        for name in names:
            self.disks[name].remount()

    def power_on(self, *names: str) -> None:
        for name in names:
            self.drop(name)
        self.boot(*names)

    def close(self) -> None:
        self.signal(signal.SIGKILL, *self.wardens)
        for disk in self.disks.values():
            disk.server.kill()
