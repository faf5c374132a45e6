# A refused `up` added a cell

`ledgerline up --cells 2` on a folder of 0.5.0 was refused for its rules, but had by then written a layout with two cells, which cannot be undone. Release 0.6.0 then started both. Without flags nothing changed.

`up` wrote the layout before it started the warden, and only the warden checked the folders. `up` now asks for the same check first, which costs one more reading of a monitor's log for each cell.

`test.TestACellOfRules5ComesForwardByWayOfTheLastRelease` gives the refused `up` flags that change the layout.
