# An import replaced a running job just after a change of leader

Script: `import-replaces-unheard-run`. A model found it while it looked for siblings of `export-ignores-waiting-cluster`.

**How it showed.** The leader died, and the job's node had yet to find the next one. `kedge import --force` was not refused. It replaced the run, whose next checkpoint failed.

**Cause.** Import refuses if the status shows connected ranks. A new leader gives its status before its nodes have reported.

**Fix.** Import waits until the leader has given its nodes time to connect, with the function that export uses.

**Test.** The script. Its verdict does not depend on how soon the node returns. By hand, with the node back after 0.3 s, the import was refused and the job went on.

**Cost.** An import can wait for a few seconds after a change of leader. If too few agents have come within `--restore-wait`, it fails.

**0.3.0** did the same.
