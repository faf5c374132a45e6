# Rotating the cluster's own keys

**The problem.** Only clients' certificates could be replaced. A stolen key of a monitor, gateway or warden, a stolen
deputy, or the authority itself was good for ever. Expiry is no cure, since no wrong clock may cut a node off.

## Weighed, and not built

- *A higher incarnation for each new key.* It is how a rebuilt executor's key dies. But peers forget incarnations when
  they restart, a stolen deputy can make any incarnation, and a liar re-keyed just before its sentence would keep its data.
- *Revocations in the monitor's log.* Monitors need their links before they have a log.
- *Always a new authority.* One mechanism, but a stolen gateway's key would live until every client had new files.
- *Swapping keys in running nodes.* Faster, but links, gateways and signatures would each need a way to change over.
  Restarts in turn existed already, and leave no old connection behind.
- *Three steps: trust both, reissue, drop.* Three rounds of restarts, and a client renewed too early or too late is
  cut off. An endorsement of the new authority by the old makes the first two one step, safe in any order.

Built: a series in each certificate, and a floor in each node's trust. Both come from the warden's folder.

## Measured

On three cores of a shared, busy machine, with twelve nodes and 500 operations a second, first runs:

| | Answers checked | Errors | Longest gap in replies |
|---|---|---|---|
| `up`, a new authority | 42,031 | 0 | 67 ms |
| Three machines, new keys | 38,853 | 0 | 94 ms |

## Found by reading, on the way

- The store of contents named its cluster by a hash of the file `authority.pem`. A rotation would have renamed the
  cluster, and its older blobs would never have been collected. The name is now that of the first authority.
- The judge attached a signer's present certificate to evidence if the incarnation matched. With two keys in one
  incarnation, true evidence could have been found FALSE. It now checks the signature first.
