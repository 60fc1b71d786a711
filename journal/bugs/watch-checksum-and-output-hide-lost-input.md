# A model that has an output and reads its own sets starts cold after its input was moved aside

Script: `test/privileged/watch/watch-checksum-and-output-hide-lost-input.sh`. A model wrote it for what [two fixes](watch-copied-input-lost-with-output.md) have left. The manual says to bring input only between runs.

**How it shows.** A script copies the set 100 in, once, and the model crashes. The next launch begins at step 0, and the job ends with 0 and a wrong result.

**Why it stayed open in 0.6.0.** A sound model that writes its sets by the clock, takes their checksums, and crashes after its first makes and reads the same files. To go back to that set would lose its rows, which have been cut or were still in a buffer. To refuse it [was built, and stopped that job](watch-early-crash-with-buffered-log.md). The input is kept, in `kedge-aside-*`.

**Fix.** A job must [declare its start](../declaring-a-watched-start.md), and is refused before its launch until it does. A false `--start-from none` still starts cold, and a rehearsal now finds that. The script checks the refusal, that finding, and that the corrected job is exact.

`old-job-declares-its-start.sh` checks the upgrade: a job that 0.6.0 began is told the right label, and one with a checkpoint needs no flag.
