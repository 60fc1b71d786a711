# A job went on after its script had deleted the saved rows

A model found it in 0.5.0, on the real programs.

**How it showed.** A start-up does `rm -rf out; mkdir out`. After one kill the output begins at step 11, with status 0 and no message.

**Cause.** A restore took a missing file for one that the user had moved away. It began the output empty, and deleted the spare.

**Fix.** A restore tries every version, the spares too, and fails if none has the mark. Only `NAME.kedge-anew` begins an output anew. Both copies lay in the deleted directory, so here the job fails, and names the file. See [rule 2](../where-saved-rows-are.md).

The rows were still gone. So while a launch starts, `kedge run` now gives the rows of each output in another directory a hard link in `.kedge-shelter-HASH`, in its working directory. If that becomes their last name before any restore, the file goes back as the output's spare, and the job resumes once the script is mended.

| Another way | Why not |
|---|---|
| Let the rank restore from the shelter | It would do so into the bare directory of a node that lacks the mount. |
| Hold the file open | NFS would fail the script's `rm -rf` on this node, and lose the file from another. |
| Copy it to the store | That is a copy of every output at each launch, and the store may be down. |

A link cannot cross file systems, and a directory that is cleared before `kedge run` starts is out of its reach. There the job fails, and the rows are lost.

**Test.** `test/privileged/outputs/cleared-directory-loses-output.sh` failed before the first fix, and `test/privileged/outputs/cleared-directory-keeps-rows.sh` before the second.

**Cost.** A user who moves an output away must make that file. The last launch's file takes its room until the next one has saved.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.
