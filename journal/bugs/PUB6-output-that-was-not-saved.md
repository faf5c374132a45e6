# PUB6: a command exited 0 though its output was not saved

**Found by** independent testing against public reports, on 1270936f.

**How it showed.** `find --csv > FILE`, into a mount at its quota, exited 0 and left an empty file.

**Cause.** A mount or a network share may report the failure only at the close, and `ledgerline` never closed its standard output.

**Fix.** Every command closes it, and fails if that does.

**Test.** `TestVaultsAndQuotasOnARealCell/mounted/quota`.
