# TL2 and TL3: the first cell began again, without what the cluster needed of it

**Found by** independent testing of the operator's tools on a9c50f9f.

**How it showed.** The first cell lost all its data, and the operator ran `begin`, as `up` advised. A revoked administrator was then let in again (TL2). With two cells, the intact one's volumes were `NOT_FOUND`, and a user could put her own file at the path of one in a vault (TL3).

**Cause.** `begin` was the operator's word to give up what one cell held. But the first also holds what is the whole cluster's, while the authority and the other cells live on.

**Fix.** `begin` refuses the first cell in a folder which has noted that it has begun, and `up` no longer advises it. Both name an import or a new cluster, which have a new authority.

To carry the folder's noted revocations into the new log would have mended neither TL3, nor a `begin` on the machines' folders, which have no such notes.

**Cost.** After the loss of all the first cell's data, users need new certificates, as they do after an import. A copy of a folder from before the beginning has no note, so there `begin` has only the operator's word that the cell is new.

**Test.** `deploy.TestAClustersFirstCellDoesNotBeginASecondTime`.

**Attacked (SA1).** Independent testing found that the folder of a deployment which 0.5.0 laid out gets no note, unless `--apply` or `--watch` is run. So a noted revocation now counts as one (`deploy.TestAFolderThatHasNotedARevocationDoesNotBeginItsFirstCell`). In such a folder with neither, `begin` still has only the operator's word.

**SA1 is closed.** We had looked for more signs that a cell has begun, and each left a folder that had none. The question is now turned round: the first cell begins only where a permit, however old, shows that the folder would have got a note.
A note in any machine's folder within the deployment's counts too, since wardens may run on those, and `begin` used to remove it. The cost falls on a cluster that 0.5.0 laid out and that never started: it must be laid out again, and has nothing to lose.
Nothing else reads the permit, so such a folder serves every other command as before (`deploy.TestTheFirstCellBeginsOnlyInAFolderThatHasAPermit`).

**The rest of TL3 is closed.** After a later cell had begun again, `collect` and `store set` refused the whole cluster's store for good, since that had the marker of the cell's first founding.
That check is older than the eras in blobs' names. By those, the cell's former self is just another history, whose blobs are spared. So only the first cell's founding is checked now, and a start still warns of the forgotten saves.
`blob.TestASecondCellThatBeganAgainCollectsNothingOfItsFormerSelf` had demanded the refusal. It now demands that the old blob outlasts two collections and a `store set`.
