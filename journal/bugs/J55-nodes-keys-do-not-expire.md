# J55: nodes' keys do not expire

## Who found it

An independent reading of 5b613b91.

## Why it is no bug

Each part is true, and is the design that [SECURITY.md](../../docs/concepts/SECURITY.md#certificates) states.

- If nodes' certificates expired, a wrong clock could cut a node off. Rotating them unasked would keep the authority's key in use.
- Gateways are trusted, and so are their keys. A client that meets only the thief can learn of a retirement from nothing but its own files.
- Only a gateway's certificate names a host, so the check that TLS libraries make by default refuses an executor. A client must turn that off to be fooled.

## Test

`pki.TestEachStepOfARotationAcceptsItsNeighbours` and `pki.TestRolesDecideWhoMayConnect`.
