# Leads about the watcher, the drop-ins, outputs and access

A model went through these. SCR 4fca9d45 and VeloC 7e9b3bd were read, and not run.

| Lead | Outcome |
|---|---|
| A header for an empty file comes at each launch. | Shown. [A fix was undone](bugs/header-for-empty-file-comes-twice.md). |
| A rank that comes back loses its history. | Shown and [fixed](bugs/returning-rank-loses-history.md). |
| A watched output is emptied in mid-launch. | Shown, and [the job is ended](bugs/watch-second-segment-empties-output.md). |
| An export with a flipped key, or a FIFO, is not checked. | Shown and [fixed](bugs/import-misses-its-checksums.md). |
| A `TMPDIR` with a space stops Open MPI. | Shown and [fixed](bugs/tmpdir-with-space-stops-mpirun.md). |
| Over 128 files of `--output` on a node are reopened for each row. | Shown: the first save is refused, and names `kedge_output_path`. Nothing is lost. There is no script, since it would take the fanotify groups of every other test. |
| A wildcard `--output` moves `log.backup` to a cut. | Shown, and left. The pattern names that file, the job says what it did, and the bytes are kept. |
| `VELOC_Restart_test` gives one result for an error and for no version. | Left. The call has one value for failure in the real library too, and Kedge refuses such a run's saves. |
| A plain SCR checkpoint's file begins empty. | Left, and the manual says so. To seed it would copy each checkpoint that reuses its names. |
| A submitted job inherits `KEDGE_STORE`. | By the code, `LeaveOuterLaunch` now unsets it. Not tried. |
| A rollback leaves an output that only later work began, and that no rank names. | By the code it does, since `cut_if_begun_since` compares IDs. Not tried. |

These were not tried: anything on real NFS or Lustre, a skewed clock at a requeue, a rare file under a built-in check, two VeloC components, a crash between SCR's two rollbacks, the records of edits under a power cut, and host files of many huge ranges.

## What Kedge cannot notice

| Mistake | The right run that looks the same | Why nothing helps |
|---|---|---|
| Rows wait in the program's own buffer, such as Go's `bufio.Writer`. | A program that writes straight to its descriptor, and has had no new row. | The rows are in no file to keep. To refuse a plain descriptor would stop programs that the manual shows, and a declaration can be as false as the missing flush. |
| A loop on another machine appends what `kedge run` prints to an output. | A terminal at the far end of the same ssh. | The same, and a refusal would stop every job that is started over ssh. |

A lone record with a rounded time was on this list, and [is now noticed](bugs/watch-lone-record-rounded.md).
