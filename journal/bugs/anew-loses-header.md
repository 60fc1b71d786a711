# An output that was begun anew lost its header

Script: `test/e2e/outputs/anew-loses-header.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** After `NAME.kedge-anew`, the header that the model wrote to its empty file went to a cut, with status 0.

**Cause.** All that a resumed launch writes before its restore was skipped, even if the output had no rows.

**Fix.** An output that is begun anew, or that did not exist at the checkpoint, takes all of the launch's file, as on a first run.

**Cost.** A banner that a model prints only when it resumes stays in such an output.
