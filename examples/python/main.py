"""This example uses the gRPC API with no library of Ledgerline's.

    apt-get install python3-grpcio protobuf-compiler-grpc libprotobuf-dev
    LEDGERLINE_CONFIG=cell/client.toml /usr/bin/python3 examples/python/main.py
"""

import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import grpc

TIMEOUT_SECONDS = 10


def load_api():
    """Generates the modules of the API. A real program would run protoc once, when it is built."""
    with tempfile.TemporaryDirectory() as folder:
        plugin = f"--plugin=protoc-gen-grpc_python={shutil.which('grpc_python_plugin')}"
        outputs = [f"--python_out={folder}", f"--grpc_python_out={folder}"]
        repository = Path(__file__).resolve().parents[2]
        subprocess.run(["protoc", plugin, *outputs, "api/ledgerline.proto", "api/status.proto"], cwd=repository, check=True)
        sys.path.insert(0, folder)
        from api import ledgerline_pb2, ledgerline_pb2_grpc

        sys.path.remove(folder)
    return ledgerline_pb2, ledgerline_pb2_grpc


def connect(config_path):
    config = tomllib.loads(config_path.read_text())
    authority, key, certificate = ((config_path.parent / config[name]).read_bytes() for name in ("authority", "key", "certificate"))
    # Every node's certificate is the authority's, an executor's too, but only a gateway's names
    # a host. So it is gRPC's check of the host that keeps the others out: do not override it.
    credentials = grpc.ssl_channel_credentials(authority, key, certificate)
    return grpc.secure_channel(config["cells"][0]["gateways"][0], credentials, options=[("grpc.enable_http_proxy", 0)])


def file_a_letter(metadata, messages):
    def call(method, request):
        return method(request, timeout=TIMEOUT_SECONDS)

    session = call(metadata.OpenSession, messages.OpenSessionRequest(ttl_ms=30_000)).session
    path = f"/letters-{session}"
    # `unanswered` is the lowest ID that may yet be sent again: with one write at a time, the write's own.
    # Without it the cell keeps every reply for 60 s, and refuses a busy client's writes as OVERLOADED.
    call(metadata.Mkdir, messages.MkdirRequest(path=path, session=session, request_id=1, unanswered=1))

    # After OUTCOME_UNKNOWN or a broken connection, send the same request again: it takes effect once.
    letter = f"{path}/1962.txt"
    first = call(metadata.Create, messages.CreateRequest(path=letter, session=session, request_id=2, unanswered=2))
    again = call(metadata.Create, messages.CreateRequest(path=letter, session=session, request_id=2, unanswered=2))
    print(f"created inode {first.inode}, and the retry got inode {again.inode}")

    # An error's message begins with its code.
    try:
        call(metadata.Create, messages.CreateRequest(path=letter, session=session, request_id=3, unanswered=3))
    except grpc.RpcError as error:
        print(f"a new request got {error.details()}")

    names = [entry.name for entry in call(metadata.List, messages.ListRequest(path=path)).entries]
    print(f"{path} holds {', '.join(names)}")

    call(metadata.Unlink, messages.RemoveRequest(path=letter, session=session, request_id=4, unanswered=4))
    call(metadata.Rmdir, messages.RemoveRequest(path=path, session=session, request_id=5, unanswered=5))
    call(metadata.CloseSession, messages.SessionRequest(session=session))


if __name__ == "__main__":
    if not os.environ.get("LEDGERLINE_CONFIG"):
        sys.exit("set LEDGERLINE_CONFIG as `ledgerline up` printed it")
    messages, services = load_api()
    with connect(Path(os.environ["LEDGERLINE_CONFIG"])) as channel:
        file_a_letter(services.MetadataStub(channel), messages)
