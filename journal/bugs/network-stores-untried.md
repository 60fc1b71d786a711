# No test had drained to a real network store

Scripts: `main-job-on-minio`, `main-job-on-moosefs`, `main-job-on-glusterfs`. These guard a promise; they did not come from a bug.

**The gap.** Every test used a local directory, a FUSE model of a site's habits, or Kedge's own server. All three were written with Kedge's assumptions in mind.

**The scripts.** The ocean model runs on four nodes and two spares, and on a file system each node has a client of its own. A rack is wiped, the servers
are killed and started again, and a new allocation with empty disks must resume from the last durable step and end with an unbroken run's digest.
During the outage the job must save five more times. MooseFS's clients hang while its servers are away, and GlusterFS's fail at once, so both kinds are met.

**Running many at once.** The file servers have fixed ports and state under `/run` and `/var`, so each script has its own network, mounts and process IDs,
and the kernel ends whatever is left. MinIO needs no root: it gets a random loopback address, and a port below those that the kernel hands out.

**What they found.** All three ended exact the first time. A second brick for GlusterFS then showed [a hang](racing-renames-hang-glusterfs.md).

With two bricks the main job also failed once in about 45 runs. That page has the cause.
