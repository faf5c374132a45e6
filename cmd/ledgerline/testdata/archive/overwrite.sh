# No mount saves over a write that it has not seen.
needs python3
python3 - <<'END'
import errno, os

def both(name, text, flags=0):
    here, there = (os.path.join(os.environ[mount], name) for mount in ("HERE", "THERE"))
    with open(here, "wb") as file:
        file.write(text)
    return os.open(here, os.O_RDWR | flags), os.open(there, os.O_RDWR | flags)

def check(name, want):
    for mount in ("HERE", "THERE"):
        got = open(os.path.join(os.environ[mount], name), "rb").read()
        if got != want:
            failures.append(f"{name} holds {got} on {mount}, want {want}")

failures = []
a, b = both("ranges", b"........")
os.pwrite(a, b"AA", 0)
os.pwrite(b, b"BB", 4)
os.fsync(a)
os.fsync(b)
check("ranges", b"AA..BB..")

a, b = both("appends", b"0\n", os.O_APPEND)
os.write(a, b"a\n")
os.write(b, b"b\n")
os.fsync(a)
os.fsync(b)
check("appends", b"0\na\nb\n")

a, b = both("overlap", b"........")
os.pwrite(a, b"AAA", 0)
os.pwrite(b, b"BBB", 2)
os.fsync(a)
try:
    os.fsync(b)
    failures.append("the second of two overlapping writes was saved")
except OSError as error:
    assert error.errno == errno.ESTALE, error
check("overlap", b"AAA.....")
assert not failures, "\n".join(failures)
END
