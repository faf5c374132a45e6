# L3b, L3c: an export and a resync believed a rotten copy and a liar

## How it showed

An export took the first two variants that agreed on a range, though two others contradicted them. A resync that no third variant served loaded a record that one rotten copy and a liar vouched for.

## Cause

Two variants were taken as proof of what stores hold.

## Fix

An answer is *corroborated* if a sound copy is among those that give it, whichever variant lies and whichever other copy has rotted: three variants, or two copies each of two.

- An export asks three variants for a range. Unless all agree it asks every copy, and takes a corroborated answer at once, or else their verdict.
- A resync asks a second copy of each variant where no third serves it. If that does not corroborate the range, it asks every copy.
- If that does not either, it waits while a copy of its own variant is away or busy. That gives a liar no veto: if its own variant lies, the resync is worthless anyway.

The new test found one more hole. A sound copy that had been outvoted on a range was left out for a minute if the next attempt was unanimous, which it is when the range has shrunk short of the
rotten record. The attempt after that loaded the rot. Such a copy is now only asked last.

## What remains

If the rotten copy is the only one of its variant that serves, and only the liar's variant serves besides, the two are believed. A resync has waited for its own variant by then. The messages are the
same as when two honest copies serve and the liar is silent, so to refuse would let one liar stop every export, and every rebuild in a pool of one copy a variant. An export waits half a second for the others.

## Cost

An export has each range scanned three times, where it was twice, and by every copy for 30 s after a failure. In a pool that cannot corroborate, a silent liar costs it half a second a range, and a refusing one has a resync ask twice.
A resync in such a pool waits, with an alarm, for a machine that holds its fellow. `Status` has one new field.

## Test

`gateway.TestARottenCopyAndALiarCannotMisleadAnExport` and `checkpoint.TestARottenCopyAndALiarCannotMisleadAResyncThatOnlyTwoVariantsServe`, which were expected to fail before;
`gateway.TestHowManyCopiesAnExportNeeds`, and the others in `checkpoint/corroboration_test.go`.

## Attacked

The tests of the export and of the resync fail when two single copies count as corroboration. By reading, a second reader found no veto for a liar, and nothing beyond what is said to remain.
