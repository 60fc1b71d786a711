# A rank cuts a finished output back while another goes on with it

Script: `test/privileged/outputs/slow-guardian-cuts-new-row.sh`.

**Found by** a model that ran `finished-output-changes-hands.sh` on an overloaded machine.

**Class:** LOSS. It is a race, and release 0.6.0 has it too.

**Promise:** Promise 15 says that an output has each row once after a restore.

**How it shows:** One rank holds the mark of a finished output that lost work has added to, and another names that output straight after the restore. The file loses the new row, or keeps its abandoned rows after a later rollback. The status is 0.

**Cause:** The rank with the mark, the guardian, cuts the file after the restore's verdict, when the other ranks are free to go on. It took no part in `RUN.latch`. So it could see no owner, stall while another rank named the output, wrote and dropped it, and then fill the same file from the old mark. The script forces that order.
The rows that outlive a rollback went with the same fix, but their order of events was not traced. By the code, the guardian can rename the file under a rank that has just joined it, and then neither keeps a mark.

**Fix.** Before the verdict, a guardian makes an entry in `RUN.guards` for each output that it may cut or put back. It removes the entries when its restore ends. A rank that names an output after the restore first waits until that has none, for at most 30 minutes. See `client/c/outputs/guardians.c`.

These ways were reasoned about, and not built.

| Another way | Why not |
|---|---|
| The guardian takes the latch after the verdict | The other rank may have come and gone by then. |
| It holds the latch across the verdict | Two guardians of one file would wait for each other. So would a guardian and a rank that names the output on its way to a second restore. An entry names its course, so that rank ignores it. |
| A second verdict, after the cuts | Every restore would pay for it, and it changes the protocol. |

**Test.** The script lost the row in both runs before the fix. With 16 copies of `finished-output-changes-hands.sh` on four cores of a busy machine, 5 of 16 runs failed before the fix, and none of 48 after it. The wait was not tried between two clients of NFS, whose caches might hide an entry.
