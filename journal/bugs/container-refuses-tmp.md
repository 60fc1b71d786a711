# The check of directories refused two harmless ones

Script: `container-refuses-tmp`. A model that reviewed the fixes to the store found both, and release 0.3.0 had neither.

**How it showed.** In a rootless container, an agent refused the node's scratch directory as belonging to user 65534. It also refused a `--dir` behind a link
to `current/../x`, where `current` was a link too, as missing.

**Cause.** The check took the owner of `/` for the administrator, and a container's `/` is the user's. It also cleaned `..` out of a link's target by its text.

**Fix.** It takes the owner of `/proc`, which is always the host's root, and leaves `..` to the kernel.

**Test.** The script, and `TestALinkMayLeadUpFromAnotherLink`.

**Cost.** A user namespace shows all users that it does not map as one, so there the check cannot tell a stranger from the administrator. Secrets and the directories that Kedge names must still be the user's own.
