# Another job deleted a pin's last copies

Script: `test/privileged/copies/neighbour-deletes-last-copy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a purge, then another job).

**How it showed.** A pin's file is purged from the store after its job has ended. Another job deletes the nodes' copies for room, and the first cannot resume.

**Cause.** It believed the list of durable bundles that the first job had left.

**Fix.** It now asks that job's store. A copy goes if the store's log lists its checkpoint and the file ends as it should, or if the job has since gone on and no longer keeps it. A pin's copies never go that way. `neighbour-takes-proven-room` shows that room is still made.

**Cost.** Copies whose store is deleted, unmounted or in a bucket stay until `kedge clean`, or until someone deletes them.
