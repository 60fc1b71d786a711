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
