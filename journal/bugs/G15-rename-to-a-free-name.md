# G15: a user could not rename her volume to a free name

Found by independent testing of the Go client on 5b613b91.

## How it showed

`mv /data.new /data` gave `CROSS_VOLUME`, and left her with no `/data`.

## Cause

The name had once left the volume's cell, and only an operator could remove the forward there.

## Fix

A gateway removes a forward for anybody, once it has followed the name from the first cell and found that one obsolete.

## Cost, and what remains

Until that cell's gateways are upgraded, such a rename gets `NOT_PERMITTED`, and leaves the name for an operator to make. A user's `mkdir --cell` still brings no name back.

## Test

`TestAUserRenamesHerVolumeToAnyFreeName`.

## Attacked

The change was read, and the case was run again with and without its trigger.
