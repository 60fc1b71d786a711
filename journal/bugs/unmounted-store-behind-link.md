# An unmounted store passed for a new one if its path had a link

Scripts: `unmounted-store-behind-link`, from a model that reviewed the fixes to the store, and `container-bind-refuses-new-store` and
`link-to-other-mount`, from one that tested the first fix of this bug.

**How it showed.** `--store` was a link on the shared file system. With that file system unmounted, the agents made a new store in the bare mount point, in which the job would start from the beginning.

**Cause.** A node compared the store's resolved path with the one that it had noted. The link went with the mount, so the two differed.

**Fix.** A node notes the path as the user gave it, and every mount that it led through. It refuses an empty store at that path, or at the same location, while one of them is gone.

The first fix refused any new store under a mount point that had held one. A container's bind mount of a home directory then barred all new stores there, and a link
from one unmounted file system to another still passed.

**Tests.** The scripts.

**Cost.** If a site removes that mount for good and uses the same path, the old copies on the nodes have to be deleted first, as the error says.
