"""What the scripts on clients share: a real cluster, the Go program in G_client, and generated gRPC stubs."""
import json, shutil, subprocess, sys, tomllib
from pathlib import Path

from mount_rig import SMALL, need

CONTROL = "--control" in sys.argv
TWO_CELLS = (*SMALL, "--cells", "2")


def build(cell):
    """Builds G_client, which uses only the public Go client."""
    program = cell.root / "G_client"
    if not program.exists():
        done = subprocess.run(["go", "build", "-o", program, Path(__file__).parent / "G_client/main.go"], capture_output=True, text=True)
        need(done.returncode == 0, "the Go program did not build: " + done.stderr[-400:])
    return program


def scene(cell, name, *args, config=None):
    """Runs one scene of G_client, and returns what it found wrong."""
    env = {**cell.env, "CONTROL": "1" if CONTROL else ""}
    if config:
        env["LEDGERLINE_CONFIG"] = str(config)
    log = cell.root / f"{name}.log"
    status = cell.spawn([build(cell), name, *map(str, args)], log, env).wait()
    lines = log.read_text().splitlines()
    print("\n".join(line for line in lines if not line.startswith("wrong: ")))
    need(status == 0, f"the scene {name} failed")
    return [line.removeprefix("wrong: ") for line in lines if line.startswith("wrong: ")]


def user(cell, name="alice", uid=1000):
    """Issues a user's certificate, and returns her client.toml."""
    cell.run("cert", "issue", name, "--dir", cell.dir, "--out", cell.root / name, "--uid", uid, "--gid", uid)
    return cell.root / name / "client.toml"


def stub(cell, index=0, config=None):
    """Returns the generated messages, and a stub for the first gateway of a cell. It needs Debian's python3-grpcio and protoc."""
    import grpc
    folder = cell.root / "generated"
    if not folder.exists():
        folder.mkdir()
        subprocess.run(["protoc", f"--plugin=protoc-gen-grpc_python={shutil.which('grpc_python_plugin')}", f"--python_out={folder}",
                        f"--grpc_python_out={folder}", "api/ledgerline.proto", "api/status.proto"], check=True)
        sys.path.insert(0, str(folder))
    from api import ledgerline_pb2, ledgerline_pb2_grpc
    config = config or cell.dir / "client.toml"
    settings = tomllib.loads(config.read_text())
    keys = ((config.parent / settings[name]).read_bytes() for name in ("authority", "key", "certificate"))
    channel = grpc.secure_channel(settings["cells"][index]["gateways"][0], grpc.ssl_channel_credentials(*keys), options=[("grpc.enable_http_proxy", 0)])
    return ledgerline_pb2, ledgerline_pb2_grpc.MetadataStub(channel)


def gateway_pid(cell, index=0):
    """The process of a cell's first gateway."""
    status = json.loads(cell.run("status", "--json").splitlines()[0])
    status = status["cells"][index]
    return next(node["pid"] for node in status["nodes"] if node["kind"] == "gateway")
