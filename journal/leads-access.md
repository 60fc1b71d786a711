# Leads about other users, other jobs and rehearsals

These were suspected, with no script. This is what became of each. "Run" means that a model tried it on the real programs.

| Lead | Outcome |
|---|---|
| An inherited ACL opens a new file before its `chmod`. | Run, shown and fixed: `acl-window`. |
| Whoever owns a directory above the store can move it. | Run. That user could read nothing. Saves waited, no second store was made, and the job went on once the store was back. No program can keep an owner from a rename, and [to refuse such places](whose-directory.md) would refuse most projects' space. |
| In a container that maps no other users, a stranger's `--dir` passes. | Run. It passes only if it is sticky. The stranger could read nothing, and when they replaced the job's directory, the job still saved. No fix is possible: the kernel shows that user and the administrator as one. |
| A stranger who takes a name first keeps an agent from starting. | Run by `shared-dir-other-user`. The refusal is the safe answer. |
| In a sticky directory, another user's `NAME.kedge-spare`, `.NAME.kedge` or `NAME.kedge-cuts` is believed. | Run. Each is refused by name, and the output stays whole. |
| A job that a job submits inherits its store and socket. | Run. `kedge run` drops the store, and says that it has none, even after `${KEDGE_STORE:-...}`. Only `--store $KEDGE_STORE` takes the first job's. |
| A `%d` in a directory above that of `kedge files` is filled in. | Run, shown and fixed: `files-percent-in-parent`. |
| An export whose key `listed` is misspelt is imported unchecked. | Run. The changed region is refused. |
| The limit of a million hosts holds only for a line. | Run, shown and fixed: `many-long-ranges-fill-memory`. |
| `kedge import` waits on a FIFO. | Run. It still did for `checkpoint.json`, which is fixed: `import-waits-on-fifo`. It reads a region of the wrong size before it refuses, which costs only time. |
| A garbled `notice` makes `kedge list` take 9 s. | Run, and right. Without the notice it is not known that the agents have ended, so it looks for them. |
| A `TMPDIR` with a space fails Open MPI. | Run, shown and fixed: `tmpdir-with-space-stops-mpirun`. |
| An agent gets more idle connections than it has descriptors. | Run, shown and fixed: `idle-connections-stop-saves`. |
| `--chain` mangles an odd job name. | Run, with a leading dash, spaces, quotes, `$(...)` and `%j`. The successor had the same name. |
| A real sshd, or csh. | Not run. |
| Someone who can rewrite srun's streams can get a spare's briefing. | Not run. The spare has no secret yet with which to prove itself, so it is as safe as Slurm's streams. |
| With no namespace, a rehearsal changes real files' modes. | Run, shown and fixed: `rehearse-32-bit-changes-modes` and `rehearse-without-tracing`. |
| A rehearsal trusts an srun's name. | Run, shown and fixed: `rehearse-trusts-job-name`. |
| `--ignore '.*'` ignores everything. | Run, shown and fixed: `rehearse-ignores-all-for-dot-files`. |
| The search puts back a process ID, or a locked mutex. | Run, shown and fixed: `search-restores-process-id` and `search-restores-locked-mutex`. |
| A rehearsal is exact by luck, for a model that reads unset memory. | Run, with two small models. One that reads what its last step had freed got BAD RESTART. One that reads fresh pages got EXACT, and does resume exactly. So did [FUNWAVE](a-newcomers-port.md); it differed from the unported model, which a rehearsal never sees. To fill the heap differently in each run would fail the second model wrongly. |
| The records between nodes are home-made. | Reviewed and tested, as below. No flaw was found. |

## The records between nodes

A model that had not written `internal/base/mtls` read it. Nobody outside the project has.

- Both ends prove the key in TLS 1.3, with no resumption. The cipher is chosen inside TLS, so nobody on the way can lower it.
- Each connection and direction has its own key, and a counter that never starts again. A failed write ends that direction, so no nonce is used twice.
- A record's length is not authenticated by itself, but another length moves the tag.
- After a bad record every read fails, and the reader's buffer has none of its text.
- A cut between two records reads as the end, so the protocol above has to know its lengths.
- All nodes have one key. So a peer is known to be of the job, but not to be a certain node.

`TestNoChangedBitAndNoCutGivesOtherBytes` now flips every bit of a record, and cuts it at every byte, with both ciphers. `TestAStrangerGetsNoRecords` tries another key at each end.

## The files that Kedge makes and believes

A model listed every call in Go and C that makes a file or a directory, including those added since 0.5.0, and looked at its mode. It then ran outputs, `--output`, `--watch`, `kedge files`, SCR,
an export, a local cluster and the dashboard under the umask 000, and listed what others could reach. Besides the program's own files and their cuts, that was only:

- an output's `.NAME.kedge`, `NAME.kedge-cuts` and `NAME.kedge-sums`, which others can read. They show lengths and checksums, and no rows;
- SCR's `.kedge-placed`, which follows the umask, as the files that it lists do.

Two kinds of file were believed whoever owned them, and are fixed: `colleagues-files-steer-store` and `colleagues-note-moves-input`.
No check of the owner was found for `.kedge-placed`, VeloC's notes, or a `kedge-aside-*` directory. Those were not run. Whoever can make them can also put a restart file where the program reads it.
