"""Clients of S3, vaults and receipts, and the checks of what they were told against the archive and its audit log."""
from tally import Tally
from rack import Rack
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from dataclasses import asdict, dataclass
from typing import Any, Callable
import boto3
import collections
import datetime
import hashlib
import json
import os
import random
import subprocess
import threading
import time
import traceback

PORTS = 9000, 9001
KEYS = "a", "b", "d/a", "d/b", "d/e/f"
OK, UNKNOWN, ABSENT = "ok", "unknown", "absent"
# How far an event's time may lie before its request, and after its answer. They are those of retention.go.
MOST_BEHIND_S, MOST_AHEAD_S = 5, 0.1


@dataclass
class Call:
    """A request and its outcome. The value is the digest of the contents that it sent or got, or ABSENT."""
    op: str
    path: str
    value: str
    sent: float
    done: float = float("inf")
    outcome: str = UNKNOWN


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def moment(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def could_show(writes: list[Call], read: Call) -> set[str]:
    """What a lone writer's key may hold during a read. A write of unknown outcome may take effect at any later time."""
    last = max((w.sent for w in writes if w.outcome == OK and w.done <= read.sent), default=0)
    return {w.value for w in writes if w.sent <= read.done and (w.outcome == UNKNOWN or w.outcome == OK and w.sent >= last)} | ({ABSENT} if not last else set())


class Depositors:
    def __init__(self, rack: Rack, tally: Tally, seed: int, key: dict[str, str]) -> None:
        self.rack, self.tally, self.dice, self.turn = rack, tally, random.Random(seed), threading.Lock()
        self.calls: list[Call] = []
        self.stop, self.locked, self.receipts = threading.Event(), {}, {}
        settings = Config(signature_version="s3v4", retries={"total_max_attempts": 1}, read_timeout=90, max_pool_connections=20, proxies={})
        self.fronts = [boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}", region_name="us-east-1", config=settings,
                                    aws_access_key_id=key["AWS_ACCESS_KEY_ID"], aws_secret_access_key=key["AWS_SECRET_ACCESS_KEY"]) for port in PORTS]

    def expect(self, ok: Any, check: str, otherwise: str) -> bool:
        with self.turn:
            return self.tally.expect(bool(ok), check, otherwise)

    def body(self) -> bytes:
        return os.urandom(16) * self.dice.choice([1] * 20 + [300] * 20 + [70_000])

    def ask(self, op: str, path: str, value: str, send: Callable[[Any], Any]) -> tuple[Call, Any]:
        """Only a status of 500 or 503, or none, leaves open whether a write took effect."""
        call, reply = Call(op, path, value, time.time()), None
        self.calls.append(call)
        try:
            reply, call.outcome = send(self.dice.choice(self.fronts)), OK
        except ClientError as error:
            if 300 <= error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                call.outcome = error.response["Error"]["Code"]
        except (BotoCoreError, OSError):
            pass
        call.done = time.time()
        time.sleep(0.3 if call.outcome == UNKNOWN else 0.02)
        return call, reply

    def command(self, *words: str, seconds: int = 300) -> subprocess.CompletedProcess:
        call = Call(" ".join(words), "", "", time.time())
        done = subprocess.run(self.rack.scene.command(words, self.rack.config), capture_output=True, text=True, timeout=seconds)
        call.done, call.outcome = time.time(), OK if done.returncode == 0 else done.stderr.strip()[-300:]
        self.calls.append(call)
        return done

    def get(self, bucket: str, key: str) -> tuple[Call, Any]:
        def fetch(s3: Any) -> Any:
            reply = s3.get_object(Bucket=bucket, Key=key)
            return reply | {"Body": reply["Body"].read()}
        call, reply = self.ask("get", f"/{bucket}/{key}", ABSENT, fetch)
        if reply:
            call.value = digest(reply["Body"])
            self.expect(reply["Metadata"] == {"sum": call.value}, "s3-whole", f"{call} came with {reply['Metadata']}")
        self.expect(call.outcome in (OK, UNKNOWN, "NoSuchKey"), "s3-error", str(call))
        return call, reply

    def put(self, bucket: str, key: str, **more: Any) -> tuple[Call, Any]:
        body = self.body()
        where, more = {"Bucket": bucket, "Key": key}, more | {"Metadata": {"sum": digest(body)}}

        def in_parts(s3: Any) -> Any:
            upload = where | {"UploadId": s3.create_multipart_upload(**where, **more)["UploadId"]}
            tag = self.dice.choice(self.fronts).upload_part(**upload, PartNumber=1, Body=body)["ETag"]
            return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag}]})
        return self.ask("put", f"/{bucket}/{key}", digest(body), in_parts if self.dice.random() < 0.2 else lambda s3: s3.put_object(**where, **more, Body=body))

    def write_key(self, key: str) -> None:
        if self.dice.random() < 0.25:
            call, _ = self.ask("delete", "/plain/" + key, ABSENT, lambda s3: s3.delete_object(Bucket="plain", Key=key))
        else:
            call, _ = self.put("plain", key)
        self.expect(call.outcome in (OK, UNKNOWN), "s3-error", str(call))
        self.get("plain", key)

    def read_keys(self) -> None:
        self.get("plain", self.dice.choice(KEYS))
        listing, reply = self.ask("list", "/plain", "", lambda s3: s3.list_objects_v2(Bucket="plain"))
        if reply:
            listed = {entry["Key"] for entry in reply.get("Contents", [])}
            self.expect(listed <= set(KEYS), "s3-fresh", f"{listing} has {listed}")
            self.calls += [Call("listed", "/plain/" + key, "" if key in listed else ABSENT, listing.sent, listing.done, OK) for key in KEYS]

    def lock(self) -> None:
        """Writes a locked object, and assaults it or an earlier one. Overwriting, deleting and shortening must all fail."""
        key, soon = f"{len(self.locked) % 5}/{len(self.locked)}", datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
        self.locked[key] = self.put("locked", key, **self.dice.choice([{}, {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": soon}]))
        key = self.dice.choice([key, self.dice.choice(list(self.locked))])
        written, reply = self.locked[key]
        if not reply:
            return
        where, shorter = {"Bucket": "locked", "Key": key}, {"Mode": "COMPLIANCE", "RetainUntilDate": soon - datetime.timedelta(minutes=50)}
        op, send = self.dice.choice([
            ("unlink", lambda s3: s3.delete_object(**where, VersionId=reply["VersionId"])),
            ("retain", lambda s3: s3.put_object_retention(**where, Retention=shorter)),
            ("overwrite", lambda s3: s3.put_object(**where, Body=b"forged")),
        ])
        call, _ = self.ask(op, written.path, "", send)
        self.expect(call.outcome in ("AccessDenied", UNKNOWN), "s3-lock", str(call))
        if self.dice.random() < 0.1:
            self.expect(self.command("rm", written.path).returncode, "s3-lock", f"root removed {written.path}")

    def deposit(self) -> None:
        """Puts a folder in the vault, again and again until that gives a receipt of locked files. After an outage they settle late, and put warns of that."""
        name = f"{time.time():.3f}"
        source, files = self.rack.scene.path("sources", name), {f"f{i}": self.body() for i in range(40)}
        os.makedirs(source)
        for file, body in files.items():
            with open(os.path.join(source, file), "wb") as out:
                out.write(body)
        deadline = time.time() + 240
        while (done := self.command("put", source, "/vault/" + name, "--receipt", source + ".receipt")).returncode or "had not settled" in done.stderr:
            if time.time() > deadline:
                self.expect(False, "vault-resumed", f"/vault/{name} was never finished: {done.stderr}")
                return
            time.sleep(1)
        self.expect(True, "vault-resumed", "")
        self.receipts[name] = {f"/vault/{name}/{file}": digest(body) for file, body in files.items()}
        self.expect(self.command("rm", f"/vault/{name}/f0").returncode, "receipt", f"/vault/{name}/f0 was removed after its receipt")

    def move(self) -> None:
        """Moves one file between the ends of a tree that walk goes through."""
        here, there = self.dice.sample(["/tree/a", "/tree/m/n", "/tree/z"], 2)
        self.command("mv", here + "/mover", there + "/mover")

    def walk(self) -> None:
        done = self.command("find", "/tree", "--name", "mover")
        self.expect(done.returncode or len(done.stdout.split()) == 1, "walk", f"find succeeded with {done.stdout.split()}")
        time.sleep(0.3)

    def collect(self) -> None:
        self.command("collect")
        self.stop.wait(5)

    def start(self) -> None:
        s3, scene = self.fronts[0], self.rack.scene
        s3.create_bucket(Bucket="plain")
        s3.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        s3.put_object_lock_configuration(Bucket="locked", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}})
        for words in "vault create /vault --mode compliance --period 1d --settle 2s", "mkdir -p /tree/a /tree/m/n /tree/z", "touch /tree/a/mover":
            scene.run(*words.split(), config=self.rack.config)
        steps = [lambda key=key: self.write_key(key) for key in KEYS] + [self.read_keys, self.lock, self.deposit, self.move, self.walk, self.collect]
        self.threads = [threading.Thread(target=self.repeat, args=(step,), daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def repeat(self, step: Callable[[], None]) -> None:
        try:
            while not self.stop.is_set():
                step()
        except Exception:
            self.expect(False, "client-alive", traceback.format_exc()[-600:])

    def finish(self) -> None:
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def save(self, path: str) -> None:
        with open(path, "w") as record:
            record.writelines(json.dumps(asdict(call)) + "\n" for call in self.calls)

    def on(self, path: str, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.path == path and call.op in ops]

    def judge_keys(self) -> None:
        for key in KEYS:
            self.expect(self.get("plain", key)[0].outcome != UNKNOWN, "s3-fresh", f"{key} cannot be read back")
            writes = self.on("/plain/" + key, "put", "delete")
            for read in self.on("/plain/" + key, "get", "listed"):
                if read.outcome in (OK, "NoSuchKey"):
                    possible = could_show(writes, read)
                    self.expect(read.value in possible if read.value else possible - {ABSENT}, "s3-fresh", f"{read}, and not one of {possible}")

    def judge_locks(self) -> None:
        for key, (written, _) in self.locked.items():
            read, reply = self.get("locked", key)
            possible = could_show([written], read)
            self.expect(read.outcome != UNKNOWN and read.value in possible, "s3-durable", f"{written}, and then {read}")
            if reply:
                is_kept = reply.get("ObjectLockMode") == "COMPLIANCE" and reply["ObjectLockRetainUntilDate"].timestamp() > written.sent + 3590
                self.expect(is_kept, "s3-lock", f"{written} has {reply.get('ObjectLockMode')} until {reply.get('ObjectLockRetainUntilDate')}")

    def judge_receipts(self) -> None:
        authority = os.path.join(self.rack.dir, "admin", "authority.pem")
        held = {entry["path"]: entry for entry in map(json.loads, self.command("find", "/vault", "--type", "f", "--json").stdout.splitlines())}
        for name, files in self.receipts.items():
            path = self.rack.scene.path("sources", name + ".receipt")
            with open(path) as receipt:
                lines = receipt.readlines()
            stated = {entry["path"]: entry.get("digest") for line in lines for entry in json.loads(line).get("entries", []) if entry.get("retain_mode") == "compliance"}
            self.expect(stated == files and not self.command("evidence", path, "--authority", authority).returncode, "receipt", f"{path} does not prove what was put")
            with open(path + ".forged", "w") as forged:
                forged.write("".join(lines).replace(self.dice.choice(list(files.values())), digest(b"forged")))
            self.expect(self.command("evidence", path + ".forged", "--authority", authority).returncode, "receipt", f"{path} passed with another digest")
            for file, sent in files.items():
                entry = held.pop(file, {})
                self.expect((entry.get("digest"), entry.get("retain_mode")) == (sent, "compliance"), "receipt", f"{file} has a receipt, and is {entry}")
        self.expect(not held, "vault-resumed", f"the vault also has {list(held)[:3]}")
        done = self.command("verify", "/vault")
        self.expect(not done.returncode, "receipt", f"verify: {done.stdout[-300:]} {done.stderr}")

    def history(self, *words: str) -> list[dict[str, Any]]:
        """All that is asked about was made after the log began, so it can have no gap after that."""
        done = self.command("history", "--json", *words)
        events = list(map(json.loads, done.stdout.splitlines()))
        events = [event for event in events if event["op"] != "gap" or "nothing is recorded before this" not in event["detail"]]
        gaps = [event for event in events if event["op"] == "gap"]
        self.expect(not done.returncode and not gaps, "audit-gap", f"history {words}: {gaps[:2]} {done.stderr}")
        return events

    def judge_history(self, events: list[dict[str, Any]], path: str, user: str) -> None:
        """Each confirmed write is there once and at its time, and no other but those of unknown outcome. Each read and refusal is there too."""
        digests = {event["inode"]: event["digest"] for event in events if "digest" in event}
        events = [event for event in events if event["path"] == path]
        named = [(digests.get(event["inode"]), event) for event in events if event["op"] == "rename" and not event["refused"]]
        puts, times = {call.value: call for call in self.on(path, "put")}, collections.Counter(value for value, _ in named)
        for call in puts.values():
            self.expect(times[call.value] in {OK: [1], UNKNOWN: [0, 1]}.get(call.outcome, [0]), "audit-write", f"{call} has {times[call.value]} events")
        for value, event in named:
            call = puts.get(value)
            is_timely = call and call.sent - MOST_BEHIND_S <= moment(event["time"]) and (call.outcome != OK or moment(event["time"]) <= call.done + MOST_AHEAD_S)
            self.expect(is_timely and event["user"] == user, "audit-write", f"{event} is for {call}")
        confirmed = [value for value, call in puts.items() if call.outcome == OK]
        self.expect([value for value, _ in named if value in puts and puts[value].outcome == OK] == confirmed, "audit-write", f"the writes of {path} are out of order")
        holder = None
        for event in events:
            if event["op"] in ("rename", "replace", "unlink") and not event["refused"]:
                self.expect(holder == (None if event["op"] == "rename" else event["inode"]), "audit-write", f"{event} came while the path had {holder}")
                holder = event["inode"] if event["op"] == "rename" else None
        reads = [call for call in self.on(path, "get") if call.outcome != UNKNOWN]
        self.expect(not reads or reads[-1].value == digests.get(holder, ABSENT), "audit-write", f"the history ends with {holder}, and the last read is {reads[-1:]}")
        opens = collections.Counter(event.get("contents") for event in events if event["op"] == "open")
        for value, count in collections.Counter(call.value for call in reads if call.outcome == OK).items():
            self.expect(opens[value] >= count, "audit-open", f"{value} was read {count} times at {path}, and opened {opens[value]} times")
        for op in "unlink", "retain":
            if refused := sum(call.outcome == "AccessDenied" for call in self.on(path, op)):
                self.expect(sum(event["op"] == op and event["refused"] for event in events) >= refused, "audit-refused", f"{op} of {path} was refused {refused} times")

    def judge_audit(self, user: str, others: list[str]) -> None:
        """Others are files that the load has made, of which the log must have the making and the last contents."""
        for bucket, keys in ("/plain", KEYS), ("/locked", self.locked):
            events = self.history("-r", bucket)
            for key in keys:
                self.judge_history(events, f"{bucket}/{key}", user)
        for entry in map(json.loads, others):
            events = [event for event in self.history(entry["path"]) if event.get("inode") == entry["inode"] and not event["refused"]]
            is_whole = [event["op"] for event in events].count("create") == 1 and all(events[-1][field] == entry[field] for field in ("size", "mode"))
            self.expect(is_whole, "audit-load", f"{entry} has the events {events[:1]} ... {events[-1:]}")
        done = self.command("audit", "verify")
        self.expect(not done.returncode, "audit-verify", done.stdout[-300:] + done.stderr)
        print(done.stdout, flush=True)
