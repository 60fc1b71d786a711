# Each run appends to a file of its own

**Problem.** All runs shared one file, so a replaced rank had to be stopped from writing. [The fence](fence.md) did that with 692 lines of C, a signal for each thread and a wait of 5 s. It needed `kedge run`,
over twenty bugs were found in it, and [a cache of names](bugs/claim-behind-name-cache.md) still defeated it.

Now nothing is stopped. A run's path has the run's own directory in it, and its successor removes that directory.

[A second look](outputs-second-look.md) closed some of the gaps that this leaves.

## Taking over
The first sketch gave each run a *file* in one shared directory. A stale rank that opens by path would create that again, and its `kedge_close` would rename it over the output. A directory that has gone cannot be written in.

What is left is the public name, which a stale rank must not repoint, and the live run's directory, which it must not remove.

| How a run knows which others are older | Why not |
|---|---|
| The run's number | It changes in a new epoch, and starts again with a new store. |
| A lock | Some parallel file systems have none, or drop a silent client's. |
| All other directories | A later run makes its directory before it reaches the leader. A rank frozen after its verdict would remove it a day later. |
| **Those that had staged a link before the leader called this run current** | A run stages only once the leader has accepted it, so all of them are older. |

The restore's own verdict serves. With no restore, as for a first run or next month's file, the rank asks the leader. That question is the one part of the fence that stays. It was meant to go, but without it a new output's link would wait for the next saved checkpoint, which may be an hour away.
The program never waits more than 5 s for the answer, since it can write without the link.

The old files must stay until the new link is synced. A stale rank that is closing in that moment can rename its file over the link, so the link is renamed into place twice: before the old directories go, and after.

`frozen-at-each-change.sh` freezes a rank before each of its 42 changes to a directory, and then kills it, or thaws it during or after its successor's run. All 126 cases pass. If the successor leaves the earlier runs alone, the script fails at change 9.

**Caches.** Every step that keeps a stale rank out is a change that the server makes or refuses. Two look-ups remain. A listing counts only if it shows the link that the rank has just made. A name counts as missing only if `mkdir` can take it, since a false "missing" would begin the output anew.

**Shared outputs.** One rank wins an exclusive link, and copies. It does so before the verdict, which is thereby the barrier for the others. At the end, the rank whose `rmdir` of the list of ranks succeeds is the last, and renames.

**A first run's file begins empty.** To go on from an existing file would suit a program that appends, but Kedge cannot tell a user's file from that of an attempt which failed and closed. It would repeat steps. The old file becomes a cut, by a hard link.

## A model that empties its file
| Way | Why not |
|---|---|
| Keep a second copy of every output | It doubles all writes and all quota, and leaves something hidden at the end. |
| Take the names from the checkpoint | They are relative to a directory that `kedge run` does not know, and only 4,096 reach the leader. |
| **The ranks link each name in the store, and `kedge run` moves those aside** | The list's name comes from the store's place, or a copy of the store would move the original job's files. |

If the leader says that the newest checkpoint has outputs, a launch waits until that list has been read. A relaunch may use the reading from after the last save, since a job must go on while its store is down.
The list also notes the store's place and the working directory, so that it can follow a job that has moved.

For `--output`, the model holds the file open through its restore.

| Way | Why not |
|---|---|
| Fill that file, and move the descriptor to its end | A Fortran library keeps its own offset, and may truncate there when it closes. This was reasoned, not tried. |
| Cut by the step in each record, as `--watch` does | The checkpoint call already gives the length. A mark would not bring back rows that died in a buffer. |
| Flush for the model | `fflush(NULL)` reaches neither Fortran nor C++, and can block on another thread's stream. |
| Join the pieces only in `kedge run` | A script's second program would empty the first one's rows. |
| **Copy what the file gains into the run's file, at each checkpoint and at the end** | The rest is then the same code. The call copies only what its checksums read, about 1.1 MiB at most, and the clerk does the rest. |

A file that stays open needs `--output-flushed`, since Kedge cannot see a buffer.

A renamed file keeps its inode, and an NFS client can follow a cached name to it. So a file of `--output` is set aside as a copy. Other outputs are only renamed, because one node would otherwise copy the whole job's history at each launch.
A model that empties one of those from another node, within its cache's time, can still lose it. This was reasoned from NFS's rules, and not tried.

## Cost
These figures are from before a restore made a spare copy. See [the later ones](outputs-last-gaps.md#what-a-restore-costs).

Seconds from naming the outputs to the end of the restore, for one rank. The two releases took turns, three times, on a machine with a load of 86 on 32 cores.

| Outputs | 0.4.0, which cut in place | Now |
|---|---|---|
| One small | 0.027, 0.028, 0.029 | 0.027, 0.041, 0.031 |
| 1 GiB on ext4 | 0.51, 0.43, 0.53 | 1.11, 1.08, 1.03 |
| 1 GiB on XFS in a loop device, cloned by `copy_file_range` | 0.44, 0.43, 0.40 | 0.26, 1.67, 0.34 |
| 200 small | 0.07, 0.37, 0.37 | 0.58, 0.89, 0.85 |

An earlier set of three on ext4 gave 1.4 to 2.1 s for the GiB, against 0.55 to 0.82. Both releases read the whole file for its checksums. After a lost node, 0.4.0 also waited 5.25 s, and copied too.
The first run of 200 outputs took 0.45 s against 0.03, which is a few syncs of directories for each. A parallel file system's metadata server, under an output for each of 100,000 ranks, was not measured.

The time grows in proportion to the outputs. These are seconds for one rank that resumes under `kedge run`, on tmpfs, in one run each:

| Outputs | Naming | Restore | Save | Close | The rest of `kedge run` |
|---|---|---|---|---|---|
| 2,500 | 0.29 | 0.72 | 0.19 | 0.28 | 0.44 |
| 10,000 | 1.15 | 2.70 | 0.53 | 1.08 | 1.33 |

In such a launch, a rank makes about 117 system calls on files for each output. Of those, 29 make, rename or remove a link, a directory or a name, and 9 are syncs. That is the first thing to trim if a metadata server suffers.

A finished file could be taken over with no copy, by a hard link. A rank that has closed Kedge may still have it open, though, and be frozen before its last line.

## Other numbers of ranks
On another number of ranks, an output that the checkpoint lacks begins empty. On fewer, the leader no longer demands that some rank has each output: `outputs-on-other-ranks.sh`.
On the same number a missing output is still refused, since it is more likely a name that is spelt another way.

## What went wrong
- `kedge_unprotect` first left the rename to the next checkpoint. A program that archives last year's file straight away would have moved a link.
- `kedge run` first gave a failing file system 30 s, and then ended the job. An old script of the fence showed that.
- A first launch went ahead if the store took 2 s to list the outputs, and a moved store had no list. A model that read the code saw that both would lose rows.
- A rehearsal ends its runs with three signals, which left only links to compare.
- Release 0.1.0 had no outputs. `test/upgrade/outputs/output-of-0.2.sh`, `output-of-0.3.sh` and `output-of-0.4.sh` take over what the others left.
