# Open MPI started no rank on a local cluster if TMPDIR had a space

A model found it, on the real programs.

**How it showed.** Each launch failed with "cannot open", and the first word of the path.

**Cause.** Open MPI splits its fork agent at spaces, and that had the path of Kedge's wrapper.

**Fix.** The agent is a fixed text, which takes the path from a variable.

**Test.** `test/privileged/access/tmpdir-with-space-stops-mpirun.sh`.

**Cost.** None.

**Elsewhere.** `kedge local shell` uses the same function. Open MPI 5 was not tried.
