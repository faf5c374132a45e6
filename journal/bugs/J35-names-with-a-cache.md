# J35: with `--cache`, a name can be a second old

## Who found it

A review of the documents and the journal, as a suspected bug.

## Verdict

No bug. It was tried: after another mount had renamed a file and made a new one, a mount with `--cache 1s` read the old one at once, and the new one after a second. A default mount read the new one at once.
That is what the option asks for, and all that is promised of it. SQLite's WAL mode needs memory that its processes share, which no network file system gives, and MOUNT.md promises only the default journal without `--cache`.
