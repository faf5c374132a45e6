"""What the runs in Python share: their flags, the rigs of the known issues, and the checker's summary.json."""
import argparse
import json
import pathlib
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "known" / "scripts" / "lib"))
SHOWN_VIOLATIONS = 5
began = time.monotonic()


def flags(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and the clients' choices, but not their timing")
    parser.add_argument("--dir", type=lambda name: pathlib.Path(name).resolve(), help="a folder for the summary and the logs (default a temporary one)")
    return parser


def parse(parser):
    options = parser.parse_args()
    options.dir = options.dir or pathlib.Path(tempfile.mkdtemp(prefix="blackbox-"))
    options.dir.mkdir(parents=True, exist_ok=True)
    tell(f"seed {options.seed}; the record is in {options.dir}")
    return options


def tell(text):
    print(f"{time.monotonic() - began:7.1f} {text}", flush=True)


class Tally:
    """What each check has found."""

    def __init__(self):
        self.checks = {}

    def add(self, check, checked, violated, first):
        found = self.checks.setdefault(check, {"checked": 0, "violated": 0, "first": ""})
        found["checked"] += checked
        found["violated"] += violated
        found["first"] = found["first"] or first

    def expect(self, ok, check, otherwise):
        self.add(check, 1, int(not ok), "" if ok else otherwise[:600])
        if not ok and self.checks[check]["violated"] <= SHOWN_VIOLATIONS:
            tell(f"VIOLATION {check}: {otherwise[:600]}")
        return ok

    def violations(self):
        return [f"{check}: {found['first']}" for check, found in self.checks.items() if found["violated"]]

    def summary(self, scene, faults, cut_short):
        for check, found in sorted(self.checks.items()):
            print(f"check {check:16} {found['checked']:9} checked, {found['violated']} violated", flush=True)
        return {
            "checked": sum(found["checked"] for found in self.checks.values()),
            "violations": sum(found["violated"] for found in self.checks.values()),
            "scenarios": faults, "ejections": 0, "false_ejections": 0, "scenes": {scene: self.checks}, "cut_short": cut_short,
        }


def save(folder, summary):
    (folder / "summary.json").write_text(json.dumps(summary))
