# An archive for another host stayed on scratch

Script: `test/e2e/export/archive-to-host-stays-on-scratch.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** `kedge archive me@tape:/archive/run42` exited with 0, and had made a directory of that name beside the job, which a purge took with it.

**Cause.** Every name without `://` was a path, and the command makes its store by itself.

**Fix.** `kedge archive` and `kedge init` refuse a relative name whose first part has a colon, or begins with `~` or `$`. The command prints the real place of a store that it makes.

**Cost.** Such a directory must be written with `./`.
