# C8a: processes outlived a lease whose holder and supervisor were killed together

## How it showed

Both got SIGKILL. The command's first process died with its parent, and what it had started went on while another had the lease.

## Cause

Only those two processes killed the rest, and a third could be killed with them.

## Fix

The supervisor traces the command and all its descendants with `PTRACE_O_EXITKILL`, so the kernel kills them when it dies (`internal/tools/supervisor/trace.go`). It passes every signal on, and keeps job control.
A PID namespace would need root or a user namespace, and would change the numbers that the command sees. A cgroup kills nothing when its maker dies.

## Cost

Each signal, fork and new thread waits for the supervisor. A debugger cannot attach.
Where tracing is forbidden, or the holder is itself traced with its children, as under another `lease hold`, the command runs untraced as before. Holder and supervisor that are both *stopped* kill nothing.

## Test

`TestNothingOutlivesALeaseWhoseHolderAndSupervisorAreKilledTogether` and `TestACommandUnderALeaseKeepsItsSignalsAndJobControl` in `cmd/ledgerline`.

## Attacked

A second reader ran Java, Go, a pipeline of 500 processes, an exec from a second thread, an exit status and a SIGSEGV under a lease on a real cell. All behaved as they do untraced.

Found and fixed: under a holder who was not root, setuid and setgid programs ran without their rights, and nothing said so. The supervisor now sees that at the exec, turns the program's first system call into the same `execve`,
and lets go of it (`rights.go`; `TestASetuidProgramUnderALeaseHasItsRights`). File capabilities are treated alike, which was not run. Where that cannot be done it says so on the standard error: off amd64, for a 32-bit program,
for a file that may be run but not read, and for one that was not started by its own path.

Open after that:

- C8b: such a program is not traced, so it and its children outlive a holder and supervisor that are killed together, as all did before (`TestASetuidProgramDiesWithHolderAndSupervisor`).
- C8c: the command cannot trace its own children, since a process has one tracer. `strace` failed with `EPERM`; by reading, debuggers and LeakSanitizer do too (`TestACommandUnderALeaseCanTrace`).
  The fix stays, since that is a plain refusal, and the old bug let two programs work under one exclusive lease.

A third reader broke the restart. To learn of a program's rights, the supervisor asked its file system. If that was served by a process of the command, as a mount or an AppImage is,
and the server got a signal or began a thread meanwhile, each waited for the other. The supervisor now first looks, without asking the file system, whether the mount is `nosuid`, as those of FUSE are by default.
`TestACommandUnderALeaseRunsAProgramFromItsOwnMount` hung without that. It costs a reading of `mountinfo` at each exec.
By reading, the wait remains on a mount of FUSE that root has made with `suid`, and before Linux 5.8. Under `no_new_privs` a setuid program is let go though it gains nothing, and so is one with file capabilities that a root holder's command runs as another user.

## C8b: the restart is gone

Letting a setuid program go was the cause of C8b, of the hang, and of the programs that were let go in vain. One that had changed its real user could not even be killed by a live supervisor.

| Considered | Result |
|---|---|
| Keep it traced, and say nothing | It runs as the wrong user, which is how the restart came about. |
| Drop the tracer | C8a returns. |
| `no_new_privs`, and end the command when it starts such a program | Chosen. The program never runs an instruction, and the message says to hold the lease as root, under whom it has its rights and stays traced. |

The supervisor reads the program's mode from the kernel's cache, and so waits for no file system. File capabilities are not cached, so it does not look for them: such a program runs without, and gets `EPERM`.
Nor can it see the mode of a program that may not be read, which runs without rights after a warning. Both stay traced. Under root it looks at no program at all.
`TestASetuidProgramEndsAnyOtherHoldersCommand`, `TestASetuidProgramUnderRootsLeaseHasItsRights` and `TestASetuidProgramDiesWithHolderAndSupervisor` check this, and the test of the hang now mounts without `nosuid`.
