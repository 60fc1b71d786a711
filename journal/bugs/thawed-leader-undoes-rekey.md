# A thawed leader put the old key's certificate back

Test: `TestAThawedLeaderDoesNotUndoARekey`, in `internal/control/creds`.

**How it showed.** `s3-two-keys.sh` failed once in CI. After `kedge rekey`, one of two thawed agents exited as it should, and the other began an epoch with the old key. The logs were lost, and 32 repeats passed, so the cause comes from reading. The test shows that it can have that effect.

**Cause.** A leader rewrites the credentials 5 s after it begins, and then hourly, so that no purge takes them. It checks the log first, but several requests lie between the check and the write. A leader that was frozen there wrote over the new certificate.

**Fix.** No leader writes over a bucket's certificate. If a purge takes it, the leader creates it again within 5 s, or the next agents do from their key.

**In a directory.** That holds the key itself, which `kedge rekey` does not replace: the user deletes the file. A frozen leader's hourly rewrite could undo that in the same way, as `TestAThawedLeaderDoesNotBringBackADirectorysKey` showed. The leader now only sets the file's times.
