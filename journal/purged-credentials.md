# Credentials that a purge deletes

`credentials.pem` was written once, so it is the oldest file in a store and the first to be purged. A restarted agent then made new
ones, and neither it nor any command could reach the running job.

- A second copy is as old as the first.
- Every agent could watch the file, at 1,000 reads a second from 2,048 nodes.
- Chosen: the leader reads it every 2 s, creates it again if it is missing, and rewrites it hourly. An agent that finds none, in a
  store that has had a leader, waits 8 s before it makes its own.

The leader never overwrites different credentials: the store may have been deleted and made again for another job.
