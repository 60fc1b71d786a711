# A bucket that throttles reads of the lease lets a second allocation take the store from a live job

Script: `test/privileged/stalls/throttled-lease-admits-rival.sh`.



A model found it, on the real programs. The class is LOSS. The trigger is 503 SlowDown on reads of the lease for about 7 s, a second allocation without `--take-over`, and the earlier death of the node that claimed the epoch. 0.5.0 did not have it; bd1bfe37 brought it.



The promise ("A second allocation starts on a store that is in use") is that its agents refuse to start.



The leader renews its lease all the time. Yet the rival claims the store after 6 s, the live job's agents exit, and the rival restores step 10 although step 20 was saved.



The cause is `rotten` in ReadLease, internal/format/ledger/lease.go. Two failed reads around one good read of the log give a made-up lease that names only the claimant and never moves. `Led` then asks only that dead node. An unread lease should not count as one that stands still, unless the last voters are known to be gone or the operator says so.

**Fix.** That rule is gone. An unread lease is an error again, and only `kedge recover` deletes one. The wrong guess was that a claim is always safe: it never gives two histories, but it does end a job that has undrained work.

**Test.** The script.

**Cost.** A lease that has rotted needs that command.

**Elsewhere.** In a directory, a lease that gives `EIO` has counted as damaged since before 0.5.0. By reading, that could let a rival in too. It was not tried.
