# TO5: a tree with a long path got no receipt

**Found by** independent testing of the operator's tools on 68d39290.

**How it showed.** `put --receipt` deposited a tree with a path of over 4,095 bytes, and then failed with `NAME_TOO_LONG`. The error printed the depositor's names unescaped.

**Cause.** Each directory was proved, and asked for its vault, by its whole path.

**Fix.** One that no path can reach is named by the inode that its parent's signed page shows. All other reads are as before, so earlier receipts are still accepted. The error quotes the path.

**Attacked.** The first fix asked the first cell for that inode's vault, and so failed in any other (UA5).

**Test.** `test.TestAReceiptCoversPathsThatNoRequestCanName`.
