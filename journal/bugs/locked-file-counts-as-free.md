# A locked file counts as free memory

Script: `test/privileged/memory/locked-file-counts-as-free.sh`. A model found it, as a tester.

**How it shows.** Under a cgroup limit of 1 GiB, a rank has a file of 256 MiB mapped and locked, and grows slowly. Its diskless agent keeps copies of durable checkpoints, and the kernel kills the rank at 570 MiB.

**Cause.** All page cache counted as free, but the kernel cannot reclaim locked pages.

**Fix.** The cache that is neither shared memory nor on a list of reclaimable files counts as used, up to the cgroup's unevictable memory. To count all of that would count locked anonymous memory twice.

**Cost.** None. The script needs cgroup v1, so the same lines of v2 are untried.
