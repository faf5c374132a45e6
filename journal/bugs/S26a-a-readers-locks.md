# S26: any reader could use up a file's locks

**How it showed.** A reader took all 1,024 locks of a file, and the owner's shared `flock` was answered `NO_SPACE`. [The earlier part](S26-a-revoked-reader.md) has the history.

**Cause.** All users shared `MaxLocks`.

**Fix.** In rules 5 (§20) a caller who neither owns the file nor has it open for writing is refused once it has 768 locks, or once her name has 128 of them. An administrator, such as a shared mount, meets only the first.

**Cost.** A change of the rules. Readers get fewer locks on one file. Six names together can still keep other readers from a lock, but never the owner or a writer.

**Test.** The limit `readers' locks` of the conformance suite, and the story `greedyReader` of the random runs.

**Still open: a revoked reader's lease lasts until its deadline.** No rule can end it sooner and keep the promise that no lease ends early. A holder that is cut off learns of nothing, and relies on its lease until the deadline.
Nor need it be the culprit, since `cert revoke` takes the sessions of every certificate of the name. So the owner either waits, or is granted a lease that another still believes to be excluded. The cell waits, and `revoke --override` is the operator's other choice.
Shortening a reader's lease when it is granted would break the same promise, since clients reckon the deadline from the TTL that they asked for.
