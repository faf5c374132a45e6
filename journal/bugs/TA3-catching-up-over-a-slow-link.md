# TA3: catching up over a slow link never ended

## How it showed

Independent testing of the core after 0.5.0 found it. A machine missed 60 MB of writes and returned behind 50 Mbit/s. Its executors filled the link with the same checkpoints for good.

## Cause

A part that took over 0.4 to 2 s was asked for again, and thrown away when it came. Each such request made the others later.

## Fix

A late download stays, and goes on when its part comes. Another source is tried beside it, but for one checkpoint at a time. After three such tries that were late too, the next waits 0.4 s, and then twice as long each time, up to 26 s.
A patience that is learnt from the parts' times was rejected, since a liar could stretch it.

## Cost

After a spell on a slow link, a silent source can hold up one checkpoint for up to 26 s.

## Test

`TestAnExecutorCatchesUpOverASlowLinkAndWastesLittleOfIt` in `internal/core/checkpoint`.

## Attacked

The latest fix was read by an independent tester, who found nothing.
