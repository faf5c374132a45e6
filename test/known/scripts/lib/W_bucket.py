"""A link to a server on loopback."""
import socket, threading

from mount_rig import outcome


class Link:
    """Carries connections to a port. Sent is told of what clients send, before it goes on."""

    def __init__(self, port, host="127.0.0.1"):
        self.sent = lambda data: None
        listener = socket.create_server((host, 0), backlog=1024)
        self.address = f"{host}:{listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=(listener, port), daemon=True).start()

    def accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            far = outcome(socket.create_connection, ("127.0.0.1", port))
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
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            outcome(end.shutdown, socket.SHUT_RDWR)
