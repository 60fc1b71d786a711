# Leads about the watcher and the drop-ins

Models went through these. SCR 4fca9d45 and VeloC 7e9b3bd were read, and not run. [Another file](leads-outputs.md) has those about a library job's outputs.

| Lead | Run on the real programs | Outcome |
|---|---|---|
| A torn set is saved if another node made its directory. | Yes, with two views of one directory | It shows, and [is open](bugs/watch-torn-set-in-others-directory.md). |
| The caches of NFS or Lustre mislead the watcher. | Only with GlusterFS and MooseFS, and a client for each of two nodes | After four crashes in mid-write, each restore and all 60 rows were exact on both. MooseFS was set to remember names for 5 s. A rank that wrote a set again within that time of a relaunch reached its old file in `kedge-aside-*`, so that set was not saved, which the job said. That is [now mended](bugs/cached-name-hides-set.md) for MooseFS. |
| A checkpoint of GROMACS with a gap passes its check. | Earlier, with every value of many bytes | [One made-up byte passes](built-in-checks.md). The format has no checksum, so a file that still parses is like a whole one. |
| A skewed clock decides what is input after a requeue. | Yes, with a private Slurm | Shown and [fixed](bugs/requeue-by-fast-clock-takes-input.md). |
| A link to nothing is lost if its set is removed before the save. | Earlier | It did not show. |
| Under a built-in check, a rare file ends an extended job. | Earlier | Left. The next sets lack a file, just as torn ones would, and the message names the way on. Sets that are [packed anew](bugs/old-sets-repacked.md) in another format now pass. |
| A crash between SCR's two rollbacks strands the job. | Yes, with a rollback by hand for the first | The restart is refused, and one `kedge rollback` mends it. It takes `SCR_CACHE_BYPASS=1`, reused names, a rejection and a crash. Left, since the next run cannot tell that rollback from an operator's. |
| A process of `VELOC_Init_single` lacks the version that the others choose. | Yes | `veloc-single-takeover-splits.sh` passes. |
| Such processes are killed between two names. | Yes | Shown and [fixed](bugs/veloc-lone-processes-move-and-die.md). |
| An imported checkpoint of SCR or VeloC does not go on. | Yes, under kills | It does, in a new directory, and for SCR also over later files. `scr-import-goes-on.sh` and the script above keep that. With `SCR_CACHE_BYPASS=0`, the first checkpoint with a link is refused, which the manual now says. |
| A watched job saves nothing under a fault every 10 s at a load of 600. | No | It was seen once, and that load was not repeated. |
| `VELOC_Restart_test` gives one result for an error and for no version. | Yes, with the agents killed | Left. The real call has one value for failure too. Kedge printed the cause, and refused the run's saves. |
| A VeloC run may start over if some name has no version. | Yes, by `veloc-crash-before-slow-name.sh` | Left. A right program must do so, and the saved work is pinned. |
| Two VeloC components with their own communicators are refused. | Yes | The later one replaces the other, whose calls fail. The manual now says that a job has one communicator. |
| A wildcard `--output` moves `log.backup` to a cut. | Yes | Left. The pattern names that file, the job says what it did, and the bytes are kept. |
| `kedge files` fails for a date in 2300, and drops setuid. | Yes, for the date | The message names the date and the way on. The manual has the setuid bit. |
| The records of edits do not outlive a lost node. | Yes, for SCR | With all agents killed and started again, the restart still read the edited file. A power cut of the shared file system was not tried. |
| Known issues were removed unchecked. | Yes | Each account of the watcher that still said "open" was compared with its script. Those pass, or went with the feature. |
| A watched output is emptied in mid-launch. | Yes | [The job is ended](bugs/watch-second-segment-empties-output.md). |
| Two empty first sets vouch for each other on a full disk. | Yes | Shown and [fixed](bugs/watch-two-empty-first-sets.md). |
| An export with a flipped key, or a FIFO, is not checked. | Yes | [Fixed](bugs/import-misses-its-checksums.md). |
| A `TMPDIR` with a space stops Open MPI. | Yes | [Fixed](bugs/tmpdir-with-space-stops-mpirun.md). |
| `kedge files` takes a `%` in a parent directory for the rank. | Yes | `files-percent-in-parent.sh` passes. |
| Records that are all later than every set, and that fall, pass with status 0. | Yes | A resume then lost rows. That is [fixed](bugs/countdown-mark-loses-rows.md). |
| Another user's `kedge-aside` directory is believed. | Yes | Shown and [fixed](bugs/watch-reads-strangers-aside.md). |
| A wildcard `--output` of monthly files stops the saves once a month is finished. | No | By the code it does, since that file never gets a later record. The message and the manual name `--output-flushed`. |
| A submitted job inherits `KEDGE_STORE`. | Yes, with a launch's variables and no Slurm | It did not show. `kedge run` said that it had no store. |

## What Kedge cannot notice

| Mistake | The right run that looks the same | Why nothing helps |
|---|---|---|
| Rows wait in the program's own buffer, such as Go's `bufio.Writer`. | A program that writes straight to its descriptor, and has had no new row. | The rows are in no file to keep. To refuse a plain descriptor would stop programs that the manual shows, and a declaration can be as false as the missing flush. |
| A loop on another machine appends what `kedge run` prints to an output. | A terminal at the far end of the same ssh. | The same, and a refusal would stop every job that is started over ssh. |
