# output-named-again-emptied

Script: `test/privileged/outputs/output-named-again-emptied.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A seasonal output is dropped, and named again a year later. The unbroken run has steps 1 2 5 6. With a resume in between it has only 5 6, and no call fails. The manual says that an output which the checkpoint lacks begins empty, but the unbroken run goes on with it, so a trial without a restart hides the rule.

**Cause,** by the finder's reading. Only the process remembers that it left the file (`left`, client/c/outputs/moor.c:36, which client/c/outputs/survey.c:198 uses on purpose to go on with it). The checkpoint has no mark of a dropped output.

**Fix.** None has been tried yet, and the script is expected to fail.
