# P7, C9 and S19: `Unwatch` and `Watch` hid changes from another's feed

**How it showed.** An owner sent `Unwatch`, removed a file and sent `Watch`. An administrator who watched that directory got neither the event nor an error.

**Cause.** A watch was one bit that the owner could clear, and any cursor of the cell's one feed was accepted.

**Fix.** Under [rules 4](../specification-2.md) the superuser and the owner each have a feed of their own. A new feed begins above every earlier cursor, which is then answered `CURSOR_EXPIRED`.

**Cost.** The rules and the stores' formats changed. An event is stored once for each feed that sees it, and only four feeds of a class are served on one way.

**Test.** `spec/cases/12-feed.txt` and `12-crowding.txt`, for every variant.

**Attacked.** By reading §12: a feed that is crowded out, or ended by another administrator or a new owner, gives its reader an error. An owner's feed leaves out, by design, what she may not list.

**Still open.** The last events of a removed directory cannot be read (C9), and a feed above a file's other links [misses changes](P9-other-links.md).
