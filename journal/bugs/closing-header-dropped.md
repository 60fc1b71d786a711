# A header that was rewritten at the end was dropped

A model found it in 0.5.0, on the real programs.

**How it showed.** A model updates its header after its last checkpoint, against the manual's rule. With no fault and status 0, a large output keeps the old header and the model's file is deleted. A small one also lacks its last frames.

**Cause.** `kedge run` compared only the last 64 KiB of the launch's file with its copy, and said nothing if they differed or the file had gone.

**Fix.** It compares all that was copied, and a sum of what the model wrote before its restore. A file that differs is kept as a cut. That, or a missing file, fails a job that has finished. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/closing-header-dropped.sh` failed before the fix.

**Cost.** The last launch's rows are read twice at its end.

**Elsewhere.** The join before a relaunch makes the same comparison, but does not fail, since the restore cuts those rows anyway.
