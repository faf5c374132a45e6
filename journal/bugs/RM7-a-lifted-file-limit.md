# RM7: a first count that broke off lifted the limit of files

## Who found it

Independent testing of the fix of A15.

## How it showed

After `quota set` was killed, the volume came to "301 of 200 files". Under 0.5.0 the limit bound, counting from zero.

## Cause

The mark of an unfinished count lies in the top byte of that limit.

## Fix

The mark goes into a limit that is not in use. If both are, it stays in that of files, and under rules 7 a file limit with the mark binds by its low 56 bits. gRPC's `Usage` and `df` take the mark off.
A flag in the account would be plainer, but would change a stored record and a reply that older clients decode.

## Cost

Under rules 5 and 6, the limit of files beside one of bytes still binds only once the count has ended. The Go client's `Usage` gives the marked limit, and `meta.Usage.Unmark` the true one.

## Test

`ledgerline.TestALoneLimitOfFilesBindsThoughItsFirstCountBrokeOff`, `ledgerline.TestALimitOfFilesBesideOneOfBytesBindsThoughItsFirstCountBrokeOff`, `client.TestAProgramSeesTheTrueLimitsOfAVolumeThatAwaitsItsCount` and `spec/cases/10-awaiting.txt`.
