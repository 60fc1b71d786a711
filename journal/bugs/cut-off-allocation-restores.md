# A replaced allocation restores, and cuts the output back

Script: `cut-off-allocation-restores.sh`. A model found it while closing its sibling, `cut-off-allocation-begins-output.sh`.

**How it shows.** An allocation is suspended at step 3, and another runs the job to step 7. The first is resumed while the store hangs for it, and a rank crashes. Its `kedge run` launches again,
and the finished output goes back to step 3. The later rows are kept as a cut. It takes three faults together, and outputs that are not on the store's file system.

**Cause.** Restores go on while the store is down, and only the store knows of the later allocation.

**Why it stayed open at first.** These were reasoned, and not built:

| Way | Why not |
|---|---|
| A restore with outputs waits for the store | One crash during an outage would stop such a job until the store is back, which the promises rule out. |
| It waits only if the file is not the inode that the checkpoint marked | File systems give an inode's number out again at once. And `kedge run` has moved the name aside before any rank looks. |
| Each run leaves its epoch beside the output | Epochs start again in a new store, and run in parallel in a copy of one. With the store's identity and place it could work, at the price of a file that stays for ever. |

The last is the one to try.

**Closed.** [Each run stamps the output with its epoch](../outputs-last-gaps.md#a-replaced-allocation), and the store is asked only about a higher one. The stamp that lasts is an attribute, so no file stays.
`cut-off-rank-restores.sh` tries the same without a new launch. `output-restored-in-outage.sh` and `output-of-later-epoch.sh` show that a current run still goes on.
