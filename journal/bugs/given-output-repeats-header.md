# A header that is written whenever the file is empty comes again at each launch in a file of --output

Script: `test/privileged/outputs/given-output-repeats-header.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use. This is a lead of LEADS.md.

**Promise:** docs/reference/outputs.md says that an output is kept in step with the checkpoints, so that it is like that of an unbroken run. It warns only of models that write records by number.

**How it shows:** A model opens `stats.csv` for appending at its start. Before a row it writes the header if the file is empty, as is usual with pandas. The job runs to step 2, and then to step 4. It ends with 0, and the table has the rows "step 1 2 step 3 4".

**Cause:** Each launch gets a new, empty file, and client/c/outputs/feed.c joins all that is written after the restore to the saved rows.

**Release 0.5.0:** It has this bug too.

**Fix.** The restore adds [a primer](../priming-a-launchs-file.md) to an empty file that the rank has open to append, and moves its descriptors to the end. The script failed before that.
