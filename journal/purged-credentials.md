# Credentials that a purge deletes

`credentials.pem` was written once, so it is the oldest file in a store and the first to be purged. A restarted agent then made new
ones, and neither it nor any command could reach the running job.

- A second copy is as old as the first.
- Every agent could watch the file, at 1,000 reads a second from 2,048 nodes.
- Chosen: the leader reads it every 2 s, creates it again if it is missing, and rewrites it hourly, [though not in a bucket](bugs/thawed-leader-undoes-rekey.md). An agent that finds none, in a
  store that has had a leader, waits 8 s before it makes its own.

The leader never overwrites different credentials: the store may have been deleted and made again for another job.

## New credentials orphaned the nodes' copies

A node's directory for a store was named by a hash of the store's place and its certificate, so that a new store in the same
place starts clean. Credentials that were purged between allocations, or replaced because they were damaged, therefore changed
the name, and the job resumed from the store with nothing said of the newer copies on the disks.

- An ID in the store log would be as young as the log, but the nodes mount their disks before they read it, and `kedge recover`
  can start from no log at all.
- Chosen: `identity.pem`, the first certificate without its key. It gives the same name as before, so no directory moves at the
  upgrade. Either file can be rebuilt while the other lasts, and the leader rewrites both hourly. If both go, the copies are still orphaned.
