# U14: two mappings on one machine stopped sharing

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Mappings from before and after another mount's save did not see each other's writes, and both lost them once they had written to one page.

## Cause

They are two inodes to the kernel. A read collected nothing from the other, and this machine's own write was taken for another's.

## Fix

A view that reads pages first takes them from the others (`takePages`). Changes from one machine are merged by bytes ([U5](U5-a-mapping-that-conflicted-with-nothing.md)).

## Cost

Two such views take a page from each other at every turn.

## What remains

Two views that fault on one page at the same instant each hold it, and wait for each other for only 20 ms. Both then have it until it is next written back.
Writes to different bytes are both kept, and writes to the same byte give `ESTALE`.

## Test

`TestMappingsOfTwoViewsShareTheirPages` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE7.
