# C8a: processes outlived a lease whose holder and supervisor were killed together

## How it showed

Both got SIGKILL. The command's first process died with its parent, and what it had started went on while another had the lease.

## Cause

Only those two processes killed the rest, and a third could be killed with them.

## Fix

The supervisor traces the command and all its descendants with `PTRACE_O_EXITKILL`, so the kernel kills them when it dies (`internal/tools/supervisor/trace.go`). It passes every signal on, and keeps job control.
A PID namespace would need root or a user namespace, and would change the numbers that the command sees. A cgroup kills nothing when its maker dies.

## Cost

Each signal, fork and new thread waits for the supervisor. A debugger cannot attach. Unless the holder is root, setuid programs such as `sudo` gain no rights under the command; the supervisor could not have killed those.
Where tracing is forbidden, or the holder is itself traced with its children, as under another `lease hold`, the command runs untraced as before. Holder and supervisor that are both *stopped* kill nothing.

## Test

`TestNothingOutlivesALeaseWhoseHolderAndSupervisorAreKilledTogether` and `TestACommandUnderALeaseKeepsItsSignalsAndJobControl` in `cmd/ledgerline`.
