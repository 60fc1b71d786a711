# Leads about a library job's outputs

Models went through these.

| Lead | Run on the real programs | Outcome |
|---|---|---|
| A C program flushes a zlib stream before each checkpoint. | Yes | The checkpoint is refused, for both kinds of output. |
| A header that goes by the file's size comes again. | Yes | [Fixed](seeding-a-launchs-file.md). |
| A file of `--output` that is opened with `"r+"` gets its header twice. | Yes | Shown and [fixed](bugs/updated-file-repeats-header.md). |
| After a rollback and a move of the store, finished outputs keep their abandoned rows. | Yes | Shown, and [fixed](bugs/renamed-store-keeps-abandoned-rows.md) within a file system. A move to another [is open](bugs/carried-store-keeps-abandoned-rows.md). |
| Under `--output`, `utf-8-sig` adds a byte order mark at each launch. | Yes | It does if the file is opened before the restore, which is a form of [an open bug](bugs/header-decided-at-start-comes-twice.md). |
| An old allocation cuts the output of a new store's job, or a copy with no attributes. | Yes | `old-allocation-cuts-new-stores-output.sh` and `old-allocation-cuts-copied-output.sh` pass. An old listing from NFS was not tried. |
| An old allocation moves a file of `--output` during its successor's set-up. | Yes, once | It does. The successor's restore noticed, and its second launch ended with each step once. |
| A returning rank's history becomes a cut. | Yes | [Fixed](bugs/returning-rank-loses-history.md), and so is [the refusal that followed](bugs/returning-rank-refused-own-output.md). |
| A rollback leaves an output that only later work began. | Yes | Shown and [fixed](bugs/rollback-leaves-later-output.md). |
| A restore passes over the newest checkpoint, dies, and leaves a finished month cut. | Yes | With a durable checkpoint away, the restore is refused and the month stays whole. After a rollback and a roll forward it is whole too, by the code that any restore runs. With both holders of a saved one away, a run cut the month and was killed. Once they were back, the next had all 28 steps. |
| `kedge_close` succeeds when its outputs time out. | Yes | It fails unless all were withdrawn, and those are in place. But it gave the wrong reason, which is [fixed](bugs/close-gives-stale-reason.md). |
| On a full disk, `--output` shows only the last launch's rows. | Yes | `kedge run` waits for the file system, and the saved rows are aside meanwhile. With room again, the next run gave all 30 steps. |
| Over 128 files of `--output` on a node are reopened for each row. | Yes | The first save is refused, and names `kedge_output_path`. There is no script, since it would take the fanotify groups of every other test. |
| A checkpoint drops a POSIX lock where both `close_range` and `unshare` are forbidden. | Yes | Shown and [fixed](bugs/output-lock-dropped-in-sandbox.md). |
| A launch moves its outputs' directory away as it starts. | Yes | The restore is refused, and says to put the output back. Both copies of the rows are in the moved directory. The manual says not to clear it. |
| While a file of `--output` is hidden from a lost node, others cannot open it. | No | That is how it is hidden, and the manual names the file to read meanwhile. |
| Another user's spare in a sticky directory is believed. | Yes | The job is refused, is told whose file it is, and keeps its rows. With another user's lists of sums or marks, it resumed with each step once. |
| Lists of finished outputs count towards the 4,096 arrays. | Yes | They do, as the manual says. With 4,094 arrays and four lists, a move to two ranks was refused, and the job went on with four. With 4,090 it moved. |
| A rank that comes back is refused if its program restores twice, and names its output before the second. | Yes | It did not show on 2, 1, 2 and 2 ranks, whether or not the ranks dropped their outputs. Each file had its steps once. |
| Programs that are linked statically with 0.3.0 have shared staging swept. | No | Linking again ends it. |
| Four mounts of GlusterFS hang as they keep cuts. | Earlier | It was not tried again. [The list of leads](leads.md) has it. |

The pauses of Python's search, of staged files and of pinned calls are among [the bindings' leads](leads-bindings.md).
