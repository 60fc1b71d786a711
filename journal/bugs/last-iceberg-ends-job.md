# The last iceberg of a tile ended the job

Script: `test/e2e/watch/last-iceberg-ends-job.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** Once one tile's file of icebergs had no record, every set was short, and the job and each later run ended with 70.

**Cause.** A smaller set with fewer filled variables was refused for good, and a file with no record has none.

**Fix.** Only a smaller set that defines fewer variables is refused for good. One with no records is judged by the next, [as melted ice is](melting-ice-never-saved.md).

**Cost.** A writer that dies before its first record, in the last set or in two sets in a row, now passes if the job's script ignores that.
