# An output on a lost node was begun anew

Script: `test/privileged/watch/local-output-begun-anew.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** A spare took the rank, the restore said that its log had been moved away, and the job ended with 0 without the saved rows.

**Cause.** The spare copy lay on the same disk, and its absence passed for the user's word.

**Fix.** The spares of such outputs lie in the working directory, and a missing output fails the restore. See [the rule for outputs](../an-output-comes-back.md).

**Cost.** Each set copies the new rows of such outputs to the working directory.
