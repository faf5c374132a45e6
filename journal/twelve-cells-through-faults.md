# Twelve cells through faults

## The question

Twelve cells last ran on a build that kept to the pace of its slowest seat, and the faults were nearly all in the first cell ([the earlier runs](full-size.md)).

1. Do 2 billion files and 40,000 connections carry 120,000 operations a second on this build, with every answer right, while every cell meets kills, pauses and slow machines?
2. Do they through partitions, slow disks and power loss, which no run of this size has had?
3. What gives way first when the load rises?

One machine cannot say: the nine copies take 1.6 TB. A virtual machine has room for one store of 167 million files, so the smallest cluster has 108 machines for executors.
With 36 for monitors, 12 for gateways and 12 for generators, that is 636 cores. The runs should take 33 minutes, or 350 core-hours.
