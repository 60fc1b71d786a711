# Who changed a file that an SCR program routed outside any dataset

## The problem

In SCR's source (commit 4fca9d45), `SCR_Route_file` outside a dataset copies the name, and notes nothing. Programs use that both to read their restart files and to dump over them.
After a crash, a changed file is the job's torn dump, which a restart [must not read](bugs/scr-current-dump-taken-for-edit.md), or the user's edit, which it [must](bugs/scr-loose-read-undoes-edit.md).
The calls and the files are the same. The one fact that differs is whether the run was alive when the file changed.

## The options

Only the last was built.

| Way | Why not |
|---|---|
| Route to a private copy | It copies the whole state at each such restart, and SCR's manual says that the name comes back verbatim. |
| Hold a read lease, and announce when it breaks | A dump by rename breaks no lease, and network file systems may give none. |
| Take the first route of a path for a read | A program may keep the path, and write it later. |
| A heartbeat | A write after the last beat passes for an edit. |
| Always refuse | A job that dumps would stop at every crash. |
| Have the agent note the file's size and time once the rank has exited | It was chosen. It compares no clocks. |

## The rule

| The agent's note | The file now | The restart |
|---|---|---|
| It differs from what the rank found. | Any | It reads Kedge's copy. |
| It is the same. | Any | It reads an edit, if there is one. |
| There is none, or another rank routed the path too. | As the rank found it | The same. |
| The same. | Changed | It fails, and names both ways on. |

A directory goes by the sums for its whole tree. The last row uses the state `doubted` in `.kedge-placed`, and the request is a new verb, `INQUEST`, between a rank and its agent. An older agent refuses that verb, which leaves no note.

A note of no change waits for the rank's process group to end. A child that has left that group, and first writes the file after the rank's death, still passes for the user. So does any write to a path that was not routed.

## Replaced: the launcher says whose change it is

The agent's note failed in the case that matters most, a lost node, where an unattended job then stopped for a person. It also needed a verb of the protocol, a wait for a process group, and a third kind of link for paths that two ranks had routed.

The announcement now names the `kedge run` that started the rank.

| The file now | Who restarts | The restart |
|---|---|---|
| As the rank found it | Anyone | It goes on, and an earlier edit still counts. |
| Changed | The same `kedge run` | It reads Kedge's copy, and the changed file is set aside. |
| Changed | Anyone else | It fails, and names both ways on. |

That deleted the agent's inquest and its verb, about 120 lines. An announcement of 0.6.0 has the same form, with a random number where the launcher's name now is, so it leads to the question.

The cost falls on programs that are launched by hand: they are now asked after a crash in which the agents lived. A job that is killed at its time limit in the middle of such a dump is asked too, in its next allocation. I weighed counting the same Slurm job as the same launcher. A user can hold a requeued job and edit its files, so that would have been a guess.

## Only a change between two runs is an edit

Announcements cover only the writes that follow a route at once. A program may [keep the path](bugs/scr-kept-route-taken-for-edit.md), [move the old file first](bugs/scr-renamed-dump-taken-for-edit.md) or [never route](bugs/unrouted-dump-taken-for-edit.md), and [VeloC](bugs/veloc-dump-taken-for-edit.md) has no such routes. So a change is now judged by when it was made, in `client/dropin/runs.c`, for both libraries.

| Way | Verdict |
|---|---|
| Announce more routes, and for longer | It misses a write that has none. |
| Note each file's size and time as a run starts and ends | Weighed on paper. It compares no clocks. But SCR's table has only hashes, so it would cover only the newest checkpoint, and a launch that dies before its survey would lose the user's edit. |
| Have `kedge run` note the end | It knows neither the prefix nor the files, and is gone after a time limit. |
| Note when each run began and ended | Chosen. It is one small file, whatever the number of files and checkpoints, and an edit stays one until the file's time changes. |

The times are those that the file system gives the note, so no node's own clock is read. A run has ended once its process has finalized the library or MPI, and exits, since some programs dump after they finalize.

| The file was written | The restart |
|---|---|
| Before any run, or after one had ended | It reads the edit. |
| In this run, or in one that the same `kedge run` launched again, or in one that ended | It reads Kedge's copy. |
| In or after any other run whose end was not noted | It asks. The answer is noted, and holds for later runs. |
| Between two launches of one `kedge run`, of which the first had ended | It asks, since the job's script may have made an edit. |
| In a run, but it was moved or its mode changed after that | It asks, since a user may have prepared it meanwhile. |
| In a run, to a checkpoint that is not the newest | It asks, since a user may edit a pin and then roll the running job back. |

Lustre takes a file's time from its writer's clock. So if some of an SCR checkpoint's files seem to be from just before a run's end and others from after it, the restart asks too. The first version did not keep the user's answer, and `scr-loose-change-after-lost-node.sh` failed. It also noted no end without `SCR_Finalize`, which the random histories of `test/compat` caught.

**Costs.** An edit after a crash needs `KEDGE_REPLACE`. Where only whole seconds are kept, the first launch of a `kedge run` waits up to a second as it starts, and a launch that ends well does so as it exits. The note keeps the last 1,024 runs.

**What is left.** A writer that outlives the noted process, such as a later command of the job's script, passes for the user, and it may well be meant to. VeloC's processes each judge their own file, so there a node whose clock is ahead of the note's by more than the time from a dump to the exit is not noticed. An edit of the newest checkpoint while the job runs counts as the job's, and is set aside.
