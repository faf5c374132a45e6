# TO3: a deleted S3 key that ends in a slash is not in the trash (open)

**Found by** independent testing of the S3 front end on 68d39290.

**How it shows.** After `1871/` and `1871/page` are deleted, `undelete` brings back only the page. The other key's metadata are lost.

**Cause.** Such a key is an extended attribute of its directory, and the trash keeps no former attributes.

**What a fix needs.** To remove an empty directory with its attribute would mend only the order in which the key is deleted last, and tools delete it first or beside the others.
The key would have to be an entry of its own, which changes how buckets are stored. That was reasoned about, and not built.

**Test.** The script `TO3-a-deleted-directory-key-is-not-in-the-trash`, which is expected to fail.
