# A whole cell of 200 million files

## The question

Does one cell carry the rated load on 200 million files, with 4 GiB for each of nine executors and its page cache, and with no `rated_load` or `executor_memory` set by hand?
If not, what stops it? How long do a seat's replacement, a resync and the opening of a store take there?

One machine of 32 cores cannot say. It can run one variant on 40 million files in 1 GiB. But nine copies take 170 GB of disk,
and three seats would share one disk's reads. The smallest cluster that answers it has a machine for each executor, three for the monitors and gateways, and one for the generator.
