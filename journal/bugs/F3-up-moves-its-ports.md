# F3. After a restart, `up` moved its gateways to other ports

## How it showed

After a simulated power cut `up` printed `ready` on new ports, and every client but the administrator's got "connection refused" for good.

## Cause

`ChoosePorts` replaced any address that was busy at that instant. By reading, three things can hold a port just then. Which one did in that run is not known.

- The nodes of the last start. The lab took a process for dead once its first thread was, while the others still held its sockets. It now looks at every thread.
- An outgoing connection, on a kernel that draws those from the same range. Such ports are now chosen last.
- Another cluster. A claim on a port ends with its process, so a cluster that began while this one was stopped could choose its ports.

## Fix

A gateway's address for clients never moves. `up` waits 30 s for it, and then refuses with the address and the remedy. The other addresses still move,
now also when another running cluster has claimed them. Each gateway's port is noted in `/tmp/ledgerline-ports-UID`, and a new cluster chooses noted ports last, the oldest first.

## Cost

`up` does not start while something else holds a gateway's port, so a copy of a folder cannot run beside its original. The notes are empty files, one a port at most.
Clusters of different Unix users do not see each other's notes.

## Test

`cluster.TestAGatewayKeepsItsPortThoughItIsTaken`, `cluster.TestTheGatewaysPortsOfAStoppedClusterAreChosenLast` and `TestUpWaitsForAGatewaysPortAndThenRefuses`.

## Attacked

The test of the port fails without the refusal, and the reproduction passes. The rest is by reading. Another user who makes the notes' folder first only turns the notes off, and one who binds a
claim's name does no more than one who listens on the port. A new cluster takes a stopped one's gateway port only if they belong to different Unix users, or if every other port has been noted since.
