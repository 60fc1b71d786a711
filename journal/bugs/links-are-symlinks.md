# The doctor passed a store on which no cluster could form

Script: `links-are-symlinks`. A model that read BeeGFS's and DAOS's source found it.

**Cause.** A BeeGFS client can answer `link(2)` with a symbolic link, whose target Kedge then deleted. The doctor never read the file back. A file system with no links, or no `chmod`, answers `EPERM`, and its owner was told to run as the owner.

**Fix.** The store itself checks each link, and tells a missing call from a lack of access. [One probe](../making-a-store.md) serves `init`, the doctor and `kedge run`.
