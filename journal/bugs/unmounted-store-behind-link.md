# An unmounted store passed for a new one if its path had a link

Script: `review/unmounted-store-behind-link`. A model that reviewed the fixes to the store found it.

**How it showed.** `--store` was a link on the shared file system. With that file system unmounted, the agents made a new store in the bare mount point, in which the job would start from the beginning.

**Cause.** A node compared the store's resolved path with the one that it had noted. The link went with the mount, so the two differed.

**Fix.** A node refuses to make any store under a mount point that has held one of its stores, while nothing is mounted there.

**Test.** The script.

**Cost.** If a site removes that mount for good and uses the same path, the old copies on the nodes have to be deleted first, as the error says.
