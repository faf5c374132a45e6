# D3: a machine that was replaced under its own name stayed a member

Found by independent testing of deployments on 5b613b91.

## How it showed

A machine was cut off, and a new one got its host name, its folder and an empty disk. In a later partition, with one of them on each side, both sides confirmed writes and gave out the same inode numbers.
With no partition, the two took each other's links several times a second.

## Cause

Both had keys of the same generation, and nothing else told copies apart. The same went for gateways, executors and wardens, for a copied disk, and for a machine that was given its neighbour's folder.

## Fix

Only the monitor that its peers admitted last counts, and only the machine that answers at the address gets links. A warden does not start while another answers for its machine, or on another machine's data.
[The design](../twin-machines.md) has the reasons, and what is left.

## Cost

Messages between monitors have a new field, a monitor's folder a new file, and certificates a mark. Earlier releases ignore all three. The design lists what it costs in time and availability.

## Test

`sim.TestAPartitionAfterAReplacementUnderOneNameGivesOneHistory`, with three to five monitors and empty or copied disks; `link.TestOnlyTheTwinThatAnswersAtTheAddressGetsALink`; `TestAWardenRefusesANeighboursFolder`.
The model check runs both copies in the models named `replacing` and `after-a-replacement`.

## Attacked

Cells of three and five machines in network namespaces, under writes from both sides: twins at the very same address with empty disks, partitions that gave the old twin a peer, restarts of that peer, new disks, pauses, and all wardens killed at once.
The same without twins, while each machine booted this release or 5b613b91 at random and the wardens' port dropped the peers' packets. No confirmed write was lost, and the cell was always whole again with no operator.
