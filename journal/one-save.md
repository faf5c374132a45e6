# One save, and one permission check

## The problem

A review found five copies of the steps that follow the storing of a blob: point the file at it, withdraw it if that is refused, and confirm it otherwise. Three places evaluated a mode. S3 would have added one more of each.

## How the saves differed

| Copy | Withdrew | Confirmed |
|---|---|---|
| The mount | always | unless the draft was blank |
| `point`, and `put` over an empty file | always | always |
| `undelete` in place | a blob | a blob |
| `put`'s two ways to a new file | **never** | a blob |

The conditions all come to "if it is a blob". The missing withdrawal was a small fault: each file that a quota refused left its whole blob in the store, for a collection to find. `TestAFileThatAQuotaRefusesLeavesNothing` now looks in the store too.

Withdrawing at every refusal would have lost data. Under rules 7 `put` sends the save and the rename in one frame, and the rename may be refused after the save has been made. So `Save` withdraws only if its caller returns no attributes.

## What `Save` takes

It takes stored contents, and not a function that stores them. Storing is one call already, but a different one for each caller (`Put`, `PutCopy`, `Duplicate`, a stream), and `undelete` opens the store only inside that call. It does not take the request either: callers send it through a handle, in a pair, or again without the mode.

## How the checks differed

| Copy | Difference from the specification's §4 | Verdict |
|---|---|---|
| The cache | none | It became `access.May`. |
| The mount | Root runs only a file with some execute bit. | Right, since that is the kernel's rule. It stays in the mount. |
| The gateway's view of the trash | An owner may do everything. | Meant: she could have changed the mode, and a removed inode's can no longer be changed. It stays in the gateway. |
| `undelete` | It compares two modes for all users at once. | Another question. It shares only `InGroup`. |

The check cannot be in `client`, which no node may link. In `meta` the variants could import it, and one mistake would then win the vote. So it is `internal/core/access`, which `deptest` keeps from them.
