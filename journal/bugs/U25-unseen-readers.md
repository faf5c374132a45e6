# U25: readers outside the PID namespace got `ESTALE` from `open`

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

About one open in 500 failed, while another mount rewrote the file.

## Cause

An open of an outdated view is refused once, and its second try is known by the caller's number. These all have 0.

## Fix

For 5 s after such a refusal, each of their lookups of that file gets a view of its own, which needs no refusal. Counting the refusals would have let an open through `/proc` read an old version.

## Cost

Those readers share no pages meanwhile. A file that is open for writing on the same mount gets no such views.

## Test

`TestEachUnseenReaderOpensAtTheSecondTry`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
