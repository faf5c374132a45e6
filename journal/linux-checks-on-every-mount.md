# Linux checks rights on every mount

## The problem

A mount whose certificate was not its user's own ran without `default_permissions`. Linux then follows `..` without asking (M25d), and the guard that made up for most of that needed every cell (M25c).
[The proof](asking-before-dotdot.md#what-cannot-be-had) shows that such a mount cannot have both a true `..` and exactly the certificate's rights. We had kept the rights. But a wrong parent is silent, and a refusal is not.

## Options

Only the last was built, and nothing was timed.

| Option | Result |
|---|---|
| Refuse such a mount without a flag | It ends the README's first mount for an ordinary user, root's mounts with users' certificates, and every certificate that lacks one of its user's groups. The guard would stay for the flag. |
| Have an ordinary user with the administrator's certificate act as herself | She could not write in what `vault create`, `mkdir` or `put` have made, as the README does. |
| Always give the option, and mend what it gets wrong | Chosen. It deletes the guard, the stragglers, the barrier and the spoiling of inodes, with their tests and those that ran the proof. |

## What the option gets wrong

| Case | Mend | What is left |
|---|---|---|
| Linux shuts a user out of the certificate's files | They are shown as hers (`alias.go`). What is stored stays as it was. | `stat` shows another owner than other machines do. Linux refuses her a group that she lacks, and the administrator's rights over third users. |
| Linux answers `access` and `chdir` by rights that the certificate lacks, as for root | The request for attributes fails, if `/proc` shows that call and its path leads to that inode (`rights.go`). | For a caller that the mount cannot see, those two succeed. The cell still refuses the use. |

Each step of a path now costs a request for attributes, as on a shared mount. One whose certificate is an ordinary one, and not its user's own, also reads `/proc` for most of them.
