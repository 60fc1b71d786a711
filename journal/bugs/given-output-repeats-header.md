# A header that is written whenever the file is empty comes again at each launch in a file of --output

Script: `test/privileged/outputs/given-output-repeats-header.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use. This is a lead of LEADS.md.

**Promise:** docs/reference/outputs.md says that an output is kept in step with the checkpoints, so that it is like that of an unbroken run. It warns only of models that write records by number.

**How it shows:** A model opens `stats.csv` for appending at its start. Before a row it writes the header if the file is empty, as is usual with pandas. The job runs to step 2, and then to step 4. It ends with 0, and the table has the rows "step 1 2 step 3 4".

**Cause:** Each launch gets a new, empty file, and client/c/outputs/feed.c joins all that is written after the restore to the saved rows.

**Release 0.5.0:** It has this bug too.

**Suggested fix:** If a resumed launch had written nothing before its restore, and its file begins with the first line of the output, warn or refuse. At least say in the manual that such a model needs `kedge_output_path`.

**Fix.** None has been tried yet, and the script is expected to fail.
