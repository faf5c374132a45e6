# J95: `tail -f` misses a rewrite beside an idle reader

This bug is open. It was suspected from the code, and showed at the first try on two real mounts: `tail -f` printed nothing for 8 s after the other mount had rewritten its file.

The two descriptors are one inode to Linux, with one size and one set of pages. The idle one is promised its version, so the view does not move on. These were judged on paper:

| Option | Verdict |
|---|---|
| Move the view on, and refuse the idle reader as in [Q5](Q5-a-neighbours-lock.md) | It breaks that promise, and a mapping would change with no error. |
| Fail the waiter's `fstat` | It ends a `tail` that would go on once a passing `cp` has finished, and fails any program that calls `fstat` twice at the end. |
| A view for every open | A lookup does not say that an open follows, and every reader would cache the file anew. |

`tail` goes on when the other reader closes the file.
