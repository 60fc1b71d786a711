# Leads about a library job's outputs

A model went through these.

| Lead | Outcome |
|---|---|
| A C program flushes a zlib stream before each checkpoint. | Tried: the checkpoint is refused, for both kinds of output. |
| A header that goes by the file's size comes again. | Shown. [A fix was undone](bugs/given-output-repeats-header.md). |
| An old allocation cuts the output of a new store's job, or a copy with no attributes. | The scripts old-allocation-cuts-new-stores-output and old-allocation-cuts-copied-output pass. An old listing from NFS was not tried. |
| A returning rank's history becomes a cut. | It has the script returning-rank-loses-history. |
| `kedge_close` succeeds when its outputs time out. | By the code, it now gives `KEDGE_ESYSTEM` unless all were withdrawn. |
| An old allocation moves outputs during its successor's set-up. | Not tried. |
| Over 128 files of `--output` on a node are reopened for each row. | Not tried. By the code, a rank that gets no listener is refused at its first checkpoint. |
| A checkpoint drops a POSIX lock where both `close_range` and `unshare` are forbidden. | Not tried. |
| Programs that are linked statically with 0.3.0 have shared staging swept. | Not tried. Linking again ends it. |
| Python's search for a file, staged files and pinned calls lengthen a pause. | Not tried again. |
| Four mounts of GlusterFS hang as they keep cuts. | Not tried again. |
