# The last iceberg of a tile ended the job

Script: `test/e2e/watch/last-iceberg-ends-job.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** Once one tile's file of icebergs had no record, every set was short, and the job and each later run ended with 70.

**Cause.** A smaller set with fewer filled variables was refused for good, and a file with no record has none.

**Fix.** Only a smaller set that defines fewer variables is refused for good. One with no records is judged by the next, [as melted ice is](melting-ice-never-saved.md).

**Cost.** At first, a writer that died before its first record at every set [passed too](recordless-sets-push-out-whole.md). That now holds only for the writer of a list.
