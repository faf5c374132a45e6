# A cell begins on a permit

## The problem

Machines that are set up anew from the folders that `deploy` first wrote hold the very bytes of a first start ([J12](bugs/J12-a-cell-began-again.md)). Only something outside them can differ: an operator's word, the folders' source, or the time.

## The options

| A cell begins | For | Against |
|---|---|---|
| on a command, once its wardens run | Nothing can begin it twice. | Every first start gets a step, and scripts that wait for `ready` wait for ever. |
| unless a client remembers it | No step. | A new client remembers nothing, and gets wrong answers. |
| on a permit that `deploy` writes, which expires and is taken away once the cell is seen | A first start is as before. A missing, empty or old file means no. | A copy that nobody updates is good for a day. |

The last was built. The manual's first start ends with two commands that use `deployment/client.toml`, so the deployment's folder learns of the beginning before any user has a certificate.
The day is for the copies that cannot learn, such as a machine's image. It is a guess at the longest usual time between `deploy` and the first start. Being late costs one command, `ledgerline begin`.

## A wrong guess

That it is enough to ask for the status before a command, and after one that succeeds. The test's first command waited while the cell began, and then failed with `NOT_FOUND`. It is now asked after every one.
