# Ice that came back slowly ended the job

Script: `test/e2e/watch/freezing-ice-ends-job.sh`. A model found it on the real programs, before any release. It came with the fix for [melting ice](melting-ice-never-saved.md).

**How it showed.** After the summer, each set had fewer values than the checkpoint, and the next had more. The third such set ended the job with 70, as it did in each later run.

**Cause.** Each set of a slow rise looked like a dip, since the checkpoint stayed at the spring's count.

**Fix.** Once a set has been refused as a dip, another is refused only if the next has regained all the checkpoint's values. See [the rules for sets](../no-set-unsaved-in-silence.md).

**Cost.** The lowest set of a season is still not saved. A writer that dies at three sets in a row, each time later, has one saved, and the checkpoint before it is pinned.
