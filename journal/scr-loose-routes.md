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
