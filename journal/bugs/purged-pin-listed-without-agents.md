# With no agents, `kedge list` called a purged pin durable, and `kedge pin` accepted it

Script: `test/e2e/store/purged-pin-listed-without-agents.sh`.

**Found by** a model, as a tester.

**How it showed.** After a purge of one file, both commands gave 0 and said "durable". Only `kedge verify` found the loss.

**Cause.** Both went by the log and the manifests alone.

**Fix.** The list, and an ensemble's table, look for the names of the files. A pin makes the look that a rollback makes, which also reads each file's end. Neither logs the loss, so a file that comes back needs no command. Four scripts had used the list to wait for the log, and now tell the two apart.

**Test.** The script, which failed before the fix.

**Cost.** By reasoning, up to 64 listings for each checkpoint that is listed. The list sees a file that was cut short [only in the newer checkpoints](short-file-listed-without-agents.md), since to read every end would take 1.6 s for each checkpoint of 2,048 files.
