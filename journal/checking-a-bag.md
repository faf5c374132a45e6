# A bag is checked whole before any of it is deposited

## The problem

`put --manifest BAG` took the strongest payload manifest, and read it like any list of sums. It accepted a file that failed the depositor's MD5 ([UU3](bugs/UU3-a-bags-second-manifest.md)),
a bag with a wrong tag manifest, and one with a wrong `Payload-Oxum`. A bag that did fail was deposited but for its bad files. In a vault that locked the wrong manifest, and the corrected bag was refused.

## Options

| | Why, or why not |
|---|---|
| Check each file against all manifests as it is deposited | No further reading. But the first files are locked before the last proves bad. Not built. |
| Deposit all as parts, and call them whole at the end | No further reading either. But it needs rules 8, stores a bad bag's bytes, and a kill at the end still locks half. Not built. |
| **Check on the local disk first** | It needs nothing of the cell. It reads each file a third time, once for all algorithms. The cost was not timed. |

The check ends with the SHA-256 of each file that it read, listed or not. Those become a plain manifest for the deposit. So a file that changes in between is refused, and the copying code knows nothing of bags.

A bad bag deposits nothing outside vaults too. One rule is easier to trust, and half a bag that has its `bagit.txt` looks like a bag. The manual says how to rescue the sound files.

## How strict

- Tools disagree on `%`. Some write version 1.0 and escape only line breaks. So a path has three readings, the version gives their order, and the first that names a file wins. The sum must still match.
- A tag manifest need not list every payload manifest, though RFC 8493 asks for that. Every manifest is checked against the files anyway, so refusing would protect nothing.
- A byte order mark in `bagit.txt` is refused by name, since a vault would lock a bag that other validators reject.
- A length in `fetch.txt` is not compared. The sum says more.

## Checked

The Library of Congress's conformance suite, on a real cell: all 27 valid bags were deposited, and all 27 invalid ones refused, those meant only for Linux or Windows included.
Of its six bags with warnings, four were deposited. The other two list a file that our copy of the suite lacks on a disk that tells case apart: `HELLO.txt` and `.DS_Store`.
Of 45 respellings of a manifest, `bagit.txt` and `bag-info.txt` (line ends, spaces, encodings), only three empty files were refused.
