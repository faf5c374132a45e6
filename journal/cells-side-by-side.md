# `export`, `import` and `collect` on several cells at once

## The problem

Each took as long as the sum of its cells. `export` read all cells at once, but under one limit of 16 MiB a second. `import` checked and seeded one cell after another. A sweep of `collect` asked about 64 blobs at a time, whatever the number of cells.

## What changed

- **`export`.** The limit protects a cell's stores, so each cell has its own.
- **`import` and `fsck`.** The file's checksums form one chain, which can be verified only from the start. One pass verifies it, and notes each batch's offset and SHA-256. The cells are then read side by side, and each batch is compared with its sum again, since the file may have changed.
  A file for each cell, or an index in the file, would have needed a new format. A machine no longer works through cells of which it has no executor.
- **`collect`.** Each cell has 64 questions under way, and the cells' trash is read at once.

## Figures

Four cells and the command shared four cores of a busy machine. Old and new ran in turn.

| | Before | After |
|---|---|---|
| `export` of 2 million files with locators, 473 MB | 34.1, 34.0 s | 17.3, 18.0 s |
| `import` of that, with three seeds for each cell | 19.2, 16.3 s, in 165 MB | 9.9, 9.3 s, in 490 MB |
| `collect --sweep --dry-run` of 60,000 blobs | 12.0, 8.4, 12.2 s | 6.5, 7.0, 7.5 s |

## What is still done in turn

`export` writes its file, and `import` verifies it, one cell after another. `collect` lists the store with one reader, removes 64 blobs at a time, and goes through the expired records cell by cell.
