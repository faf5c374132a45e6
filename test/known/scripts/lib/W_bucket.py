"""A link to a server on loopback that can be cut, and a copy of a bucket in a folder."""
import re, socket, subprocess, threading

from Y_s3 import KEYS
from mount_rig import outcome


class Link:
    """Carries connections to a port. While it is cut, they all break. Sent is told of what clients send, before it goes on."""

    def __init__(self, port, host="127.0.0.1"):
        self.is_cut, self.sent = False, lambda data: None
        listener = socket.create_server((host, 0), backlog=1024)
        self.address = f"{host}:{listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=(listener, port), daemon=True).start()

    def accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            far = outcome(socket.create_connection, ("127.0.0.1", port)) if not self.is_cut else ""
            if isinstance(far, str):
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(source, sink, source is near), daemon=True).start()

    def carry(self, source, sink, is_request):
        try:
            while data := source.recv(1 << 16):
                if is_request:
                    self.sent(data)
                if self.is_cut:
                    break
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            outcome(end.shutdown, socket.SHUT_RDWR)


def keys(server, bucket):
    """The first thousand."""
    return set(re.findall("<Key>(.*?)</Key>", server.call("GET", "/" + bucket)))


def mirror(server, bucket, folder):
    pairs = [word for key in keys(server, bucket) for word in (f"{server.url}/{bucket}/{key}", "-o", folder / key)]
    subprocess.run(["curl", "-sSf", "--noproxy", "*", "--create-dirs", "--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                    "-u", KEYS["AWS_ACCESS_KEY_ID"] + ":" + KEYS["AWS_SECRET_ACCESS_KEY"], *pairs], check=True)
    return folder
