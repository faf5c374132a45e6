# B2. The `switch-rules` of 0.4.0 left the trash open to its `collect`

Found by independent testing of backups and upgrades on 5b613b91.

## How it showed

The old program switched a cell to rules 6, and the new one finished the migration. The old `collect` then removed the blob of a file in the trash.

## Cause

The store was marked only by a command that found the cell under rules 5.

## Fix

Gateways refuse the switch unless the request says that the store is marked. Every run of `switch-rules 6`, and every `collect`, marks it, which mends the cells that were switched already.

## Cost

`SwitchRulesRequest` has a new field. The `switch-rules 6` of 0.5.0 sends the same request as that of 0.4.0, so it is refused too.

## Test

`TestACellOfRules5IsUpgradedAndSwitchedUnderLoad` and `blob.TestACollectionMarksAStoreThatAnOlderSwitchLeftUnmarked`.

## Attacked

Independent testing reran its script, with and without the trigger. The new program switched a cell of 0.4.0 with marks and a held root, and the `switch-rules 6` of 0.5.0 still succeeds on a cell that is switched.
