# Faults of a bucket

## The problem

The S3 library was trusted with retries. With the server stopped, `cp` ended after 305 s and `cat` after 333 s, since each of ten tries got its own 30 s. Yet the library did not repeat a body that broke off, or a 409.
On a bucket with versions, `collect` reported 9 of 10 blobs removed while all their bytes stayed. A cancelled upload left its parts, a cancelled listing looked whole, a broken profile became anonymous, and keys in the address were shown to every user.

## Retries

| Option | Outcome |
|---|---|
| A deadline for each call | A transfer may rightly take hours. |
| Fewer tries in the library | Each still has its own limit, and bodies are still not repeated. |
| **One loop around every request, with the library's off** | Chosen. Only bytes beyond those of an earlier try are progress. |

A first sketch counted only the bytes of blobs. But S3 keeps the completion of a large upload alive with spaces for minutes, so bytes are counted in the transport.
It also gave the first try all 30 s, so that an answer which was lost in silence still failed the call. A first try now gets 10 s. The price is that a server which always needs over 20 s to begin an answer is unusable.

## Requests for each save

100 saves made 200 PUTs, 100 HEADs and 98 DELETEs. Old traces now go 32 to a request, which leaves 3 of the 98. With keys that may not delete, they still wait for `collect`.

The rest stays on purpose. A snapshot can fall between a blob and the write that points at it, so only a trace that is stored afterwards shows that write to another history. A trace that is dated ahead would make every election look like a clone.
To check the marker only once a second would confirm a second of saves into the wrong bucket.

## Roles

The AWS tools try the instance's metadata address whenever they find no keys. Outside EC2 that costs a time-out, and trusts whoever answers there. So an instance's role is used only if the environment names the address.

All of this was tested against fakes on loopback, and none against S3 itself.
