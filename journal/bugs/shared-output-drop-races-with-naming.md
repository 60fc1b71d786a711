# A shared output loses rows if one rank names it while another drops it

Script: `test/privileged/outputs/shared-output-drop-races-with-naming.sh`.

**Found by** a model that tested the system.

**Class.** LOSS. The trigger is plain use, with no fault. It is a race.

**Promise.** outputs.md: several ranks may name one output if there are barriers around checkpoints and restores, and a dropped output goes on from its end when it is named again. Promise 15 says that whatever is cut is kept.

**How it shows.** At each step, each of four ranks names one output, appends a row, and drops it. The job saves its checkpoints and ends with 0, but the output lacks 6 to 20 of its 2,000 rows. Most of those are in cuts, and up to three were in neither the output nor a cut. Nothing is lost if the ranks take turns, or if barriers part the naming from the dropping. When the name is new, the same race makes calls fail, with "this run's file for the output has gone" or "cannot wait for another rank to fill".

**Cause.** By the code, `step_off` in client/c/outputs/moor.c takes a successful `rmdir` of `RUN.ranks` to mean that it is the last user, and then renames the file and removes the run. Nothing keeps `kdg_join_berth` in berth.c from making `RUN.ranks` again meanwhile. That rank joins the file which is being taken away, and may then make a new, empty one at its path.

**Release 0.5.0** has it too.

**Fix.** A rank holds the link `RUN.latch` while it joins an output after the restore and fills its file. A rank that finds the file filled does no more. One that drops the output and seems to be the last takes the link too, and looks again before it renames the file. The keeper now gives up its post before its entry, or it could take that of a later file's keeper.

| Another way | Why not |
|---|---|
| `flock` or `fcntl` | Lustre may be mounted without them, or with locks that hold only on one node. |
| Have every rank that drops take the link | Only the last changes anything that another could be joining. |
| A marker for the last rank alone | Two ranks that name the output would still read its mark while the other replaces it. |

**Test.** The script, which failed before the fix.

**Cost** (reasoned). In a job of several ranks, to name an output after the restore and to drop it each take about five more calls to the file system. Ranks that name one output do so in turn, so thousands would take many seconds. They give up if the holder shows no progress for two minutes.

**Elsewhere.** `kedge_close` does not take the link, so all ranks must have named a shared output before the first closes Kedge without dropping it.
