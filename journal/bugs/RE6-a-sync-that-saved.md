# RE6: an fsync that saved gave ESTALE

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

After a closed file's mapping had a conflict, another descriptor's `fsync` saved its append and gave `ESTALE`, which says that it was dropped.

## Cause

The earlier loss was reported with its own error.

## Fix

An `fsync` that had something to save reports it as `EIO`.

## Cost

None.

## Test

`TestASyncThatSavesDoesNotReportAnEarlierLossAsItsOwn` in `internal/tools/mount`. It fails without the fix.
