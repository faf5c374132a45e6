"""Runs a command through a relay that stops before each burst of replies, so that a script can change the tree between two steps of a walk."""
import select, socket, threading
from A_archive import finish, start
from mount_rig import Relay, need, outcome

LANDMARK_BYTES = 12000


class Stepper(Relay):
    """before(length) is called when the cell has answered, and the client has not heard yet."""

    def __init__(self, cell, before):
        self.before = before
        super().__init__(cell)

    def accept(self, listener, port):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            threading.Thread(target=self.carry, args=(near, far), daemon=True).start()
            threading.Thread(target=outcome, args=(self.step, far, near), daemon=True).start()

    def step(self, far, near):
        while burst := far.recv(1 << 20):
            while select.select([far], [], [], 0.03)[0] and (more := far.recv(1 << 20)):
                burst += more
            self.before(len(burst))
            near.sendall(burst)
        near.close()


def fill(folder, count):
    """Makes a listing long. 60 entries make it a landmark, and 250 give it two pages."""
    folder.mkdir(parents=True, exist_ok=True)
    for i in range(count):
        (folder / f"m{i:03}".ljust(240, "x")).touch()


def at_landmark(cell, change, *args):
    """Runs a command, and calls change() when its first long listing has been read. Returns the status, and all that it printed."""
    changes = [change]
    result = finish(start(cell, *args, config=Stepper(cell, lambda length: length > LANDMARK_BYTES and changes and changes.pop()()).config))
    need(not changes, "the walk did not come to the landmark: " + result[1][-200:])
    return result
