# A script moved half an output, with status 0

A model found it in 0.5.0, on the real programs.

**How it showed.** The script moves `--output` to a directory of results after the model. After one kill the result has steps 11 to 18, and the output 1 to 15. Status 0.

**Cause.** `kedge run` compared only the last 64 KiB of the launch's file with its copy, and said nothing if they differed or the file had gone.

**Fix.** It compares all that was copied, and a sum of what the model wrote before its restore. A file that differs is kept as a cut. That, or a missing file, fails a job that has finished. `kedge_close` also copies the rows since the last checkpoint, so the output is whole if the model wrote none after it. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/given-output-moved-at-end.sh` failed before the fix.

**Cost.** A script that moves the file fails even in a run with no fault, since a trial should show the rule.

**Elsewhere.** An output of `kedge_output_path` is in place, and whole, once the program has closed Kedge.
