# D7: renamed machines stopped the cell

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** The same hosts got new names, in another order. Each warden that `--apply` asked for ended the old name's nodes on its host, until no majority was left.

**Cause.** Only the cluster file was checked for two machines at one host, and not the layout, which keeps the old machines until their nodes have moved.

**Fix.** `deploy` refuses to give a machine the host at which another has nodes. `--apply` also refuses when that other's warden answers for a new machine, whose host is then only spelt differently.

**Cost.** Renaming, which happened to work in the same order, is refused too. New hardware at a lost machine's host keeps that machine's name.

**Test.** `cluster.TestAMachineCannotTakeTheHostOfAnothersNodes`, `deploy.TestANewMachineIsRefusedIfAnotherAnswersAtItsHost`.

**Attacked.** The change was read, and its script run again. No fault was seen.
