# Damage in a read-only store was forgotten with the leader

Script: `test/privileged/copies/store-damage-told-once.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `verify` calls a pin lost while the store log is read-only. The only voter restarts. The pin is durable again, the status is OK, and `drain --wait` gives 0.

**Cause.** Until the store log had it, only Raft knew.

**Fix.** While the store fails, the nodes keep the bad files' positions with their notices, and a later epoch takes each in once. `kedge verify` waits up to 10 s for the log or most nodes to have them. Word that is out of date does no harm, since a bad file is read or written again.

**Cost.** `Notices` gains a field. An allocation with none of those nodes still knows only what the log has, until it reads the file.
