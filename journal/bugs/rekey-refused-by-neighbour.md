# `kedge rekey` takes another job's agents for this store's, and refuses

Script: `test/privileged/store/rekey-refused-by-neighbour.sh`.



A model found it, on the real programs. The class is WRONG. The trigger is unusual: agents have a fixed `--listen` port, and another job now runs on the ended job's nodes. 0.5.0 did not have it; c3b9313b brought it.



The promise is that a bucket's key can be replaced once its agents have ended.



The user is told "agents are still using the store", though none is. There is no way past it for as long as anything listens on that port, so a job that has lost its key cannot go on.



The cause is that `Rekey` in internal/ops/console/rekey.go believes `operator.Knock`, which only makes a TCP connection to the lease's addresses.

**Fix.** A voter counts only if it gives this store's certificate in a handshake, which takes no key.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** `kedge export` still takes any listener for a reason to look for a leader, which only costs time.
