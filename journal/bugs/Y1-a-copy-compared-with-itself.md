# Y1. `store set` accepted a damaged copy to which the former address led

Found by independent testing of the trash and the store on 5b613b91.

## How it showed

With a symlink to the copy at the old address, a short blob and a missing one of the trash were accepted. A slash after a bucket's address did the same.

## Cause

Two stores were told apart by the text of their addresses, and whatever was as bad in the former was excused.

## Fix

The new store's fresh marker is looked for in the former. If it shows there, there is no former store, and nothing is excused. Each blob that is excused is printed. A former store that fails to give piece hashes no longer counts as lacking them.

## Cost

Two more requests.

## Test

`blob.TestACopyIsNotComparedWithItself`.

## Attacked

Independent testing reran its script, with and without the trigger. Moves to a copy and back were accepted, also with a paused executor.
