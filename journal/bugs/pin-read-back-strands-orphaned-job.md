# Agents without a launcher took a read-back for a store that stood still

Script: `pin-read-back-strands-orphaned-job`. A model found it.

**How it showed.** `kedge run` was killed while the nodes read an old pin back. The agents left after a minute, and a newer pin never reached the store.

**Cause and fix.** Those of [pin-read-back-blocks-last-drain](pin-read-back-blocks-last-drain.md).

**Test.** The script. The bug needed the reads to begin before the drain, so it showed in four runs of five. `TestTheJobsEndInterruptsAReadBackWhichThenResumes` always has that order.

**Cost.** None beyond that bug's.
