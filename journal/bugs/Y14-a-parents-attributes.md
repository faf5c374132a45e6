# Y14: a directory that came back above a file lost its attributes

## How it showed

Independent testing of the trash on 5b613b91 found it. A 0555 directory came back as 0755, without its extended attributes. The other two cases ended with A16 and A19.

## Cause

Directories above the path had a routine of their own.

## Fix

They are made and finished as all others are.

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestADirectoryAboveAFileComesBackWithAllItsAttributes`.

## Attacked

On rules 7 its script passes, with and without its trigger.
