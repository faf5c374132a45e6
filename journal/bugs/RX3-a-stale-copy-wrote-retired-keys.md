# RX3: a stale copy of the folder wrote retired keys

**Found by** independent testing of the fixes to `deploy`, on 87616ea3.

**How it showed.** After `cert rotate` and `cert retire`, a plain `deploy` in an earlier copy of the folder succeeded. A warden that restarted on its folder was shut out.

**Cause.** Only `--apply` compared the series of keys. After `retire` the wardens also refuse that copy's calls, and so looked stopped.

**Fix.** A plain run makes the same check, which now also reads the series in the certificate that a warden shows.

**Cost.** None.

**Test.** `test.TestACopyFromBeforeARotationWritesNoFolders`.
