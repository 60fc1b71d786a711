# Making the SCR and VeloC interfaces as safe as the real libraries

## The problem
Ten scripts showed the first release losing work that the real libraries keep. A crash inside a checkpoint with one shared
file restarted ranks at steps 4 and 5. Relinking a campaign began at step 0 and wrote over step 500. An edit of the last
checkpoint was ignored, then erased. `SCR_CURRENT` broke every relaunch. Most had one root: the library knew Kedge's
checkpoints, and nothing of the files in the prefix.

## Files at their own paths
- **Strike the old checkpoint off before writing, as SCR does.** Not built. It stops the mixed restart, but with fixed
  names the crash then costs the whole campaign.
- **Stage only a path that exists.** Not built. Routing is not collective, so with a shared file rank 0 would create the
  path and rank 1 would then be sent elsewhere.
- **Always stage, commit, then rename.** Chosen. The torn case now restarts at 4. The record is saved before the first
  rename, so a restart can finish the move. If the files being replaced are the only copy, the record must be durable first,
  or a wiped cluster would offer a record whose files are gone.

Each routed path gets a staging directory of its own. One for all ranks would be fewer metadata requests, but nothing would
then say whose an unrouted file is, and each rank would list every other's. With one each, files beside the routed one and
routed directories need no special case.

## An edit, or an older checkpoint?
With fixed names, a file that differs from Kedge's copy is either the user's edit or the last flush. Sizes and times cannot
tell which. So `.kedge-placed` lists the checkpoints that were put at their paths whole, and is emptied whenever one
overwrites anything. A difference under a listed checkpoint is an edit. A list for each set of paths was considered, and is
wrong when checkpoints share one file of many. Bytes are compared only when a size or time differs, so an ordinary restart
reads nothing from the prefix.

## Going back
- **A probe that names its checkpoint.** Not built: nothing is logged until the run saves, so a crash would undo it, and the
  leader would need a second way to choose.
- **The history of names inside each checkpoint.** Not built: it takes a whole restore to read, and forgets the names that a
  rollback leaves.
- **A label in the commit record, and the operator's own commands.** Chosen. Rank 0's agent pins what is left and rolls
  back. That ends the run, so the ranks reopen under a new ID. The target is pinned meanwhile, since the newer pins would
  push it out of `--keep-durable` as they drain.

SCR applies `SCR_CURRENT` once in an allocation, by a marker on the nodes. Here each checkpoint records the value that it
descends from, which also holds across allocations.

## Taking over
SCR's index is a binary tree of its own, so `SCR_Init` refuses a prefix that has one until `SCR_CURRENT` names the
checkpoint. VeloC's files are a header and the regions, so they are read directly. It writes them in place, hence the check
of their length on every rank.

## The peers' own programs
| Program | Result |
|---|---|
| `scr_test.py`, stages 0 to 5 | Every restart is the expected one, with `KEDGE_PAST_DURABLE=1`: stage 3 rejects a checkpoint that `SCR_Finalize` made durable. Stage 4 ends by expecting an abort, and gets a failed call. |
| `test_api` | Restarts by default, and with `--shared-file`, `--flush --output` and `--current`. It takes over a prefix that SCR 3.1 wrote. |
| `heatdis_file` | Leaves the same six files, with the same MD5, and the same links as on VeloC 1.8. |
| `heatdis_file`, `heatdis_mem` | Each resumes from what the real library left. |

Stage 3 failed once more after the fallback worked. The test routes a missing file on purpose, and any failed route made
the library offer the same checkpoint again from its own paths. Now it does so only if the file would be found there.

A test found that a run whose checkpoint had been refused still wrote its output over the good run's. Its output is now
staged, and moved only if it replaces nothing.
