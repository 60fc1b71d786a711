# A damaged spare stopped a job whose output was sound

A model found it in 0.5.0, on the real programs.

**How it showed.** One bad byte in the spare makes the job give up, and blame the sound output.

**Cause.** A restore took the spare whenever it differed from the output, and never tried the file that `kedge run` had set aside.

**Fix.** Every version is tried against the mark. The damaged one becomes a cut. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/damaged-spare-bars-sound-output.sh` failed before the fix.

**Cost.** A failed try reads that version once.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.
