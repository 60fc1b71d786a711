# A change in the middle of an output blocks the restore

Script: review/stale-sum-blocks-restore. A model that tested the fixes to watched sets found it. Release 0.3.0 resumed such a job.

**How it shows.** A program fills in five bytes in the middle of its `--output`. Later sets are saved with no word, and after a crash the restore refuses the file.

**Cause.** [The running sum](watched-output-middle.md) is carried on if the file's two ends are unchanged, so it still describes the old bytes.

**It is open.** Seeing the change in time would take a reading of the whole output at each set. The sum stays, since it prevents a wrong answer, and the manual allows only appending.
