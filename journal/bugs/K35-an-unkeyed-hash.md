# K35: two variants shared an unkeyed hash

**How it showed.** Pebble and SQLite hashed numbers with the same constant, so one user could slow two seats fiftyfold.

**Cause.** The hash had no secret.

**Fix.** The variants were written again for rules 4. Each hashes in its own way, under secrets that it draws at random.

| Variant | Hashes |
|---|---|
| Pebble | XXH3 with a secret seed; a multiplication by a secret for numbers |
| bbolt | SipHash; two multiplications by secrets for numbers |
| SQLite | `hash/maphash`; a polynomial at a secret point for the filters on disk |
| Badger | Keyed BLAKE3 for the filters; multiplication with a secret pad for its tables |

**Cost.** It was not measured apart from the rest.

**Test.** None. Colliding keys can be made only from a known hash, and these differ with each process or store. The evidence is a search of the four for hash functions and constants, and a reading of those.

**Attacked.** We found no unkeyed hash that places a client's keys; the unkeyed CRCs only check pages. Pebble's XXH3 is the weakest: it is seeded, but is not designed to withstand chosen keys. We did not try to make collisions for it.
