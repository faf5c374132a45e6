# TL4: a moved gateway's old note hid a loss

## Who found it

Independent testing of the operator's tools on a9c50f9f.

## How it showed

A gateway was moved while its machine was away, and the data folders were later put back from copies. `recover` said that nothing was lost, though a confirmed write was.

## Cause

Both machines reported a note for that gateway, and the last file's won.

## Fix

Notes are kept by machine. Only that of the gateway's present machine can remove a doubt, and any can add one.

## Test

`TestTheNoteOnAGatewaysFormerMachineRemovesNoDoubt`.
