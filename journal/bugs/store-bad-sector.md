# store-bad-sector

Script: `store-bad-sector`. A model that checked the fixes to the node's data path found it. The fix for [bad-sector](bad-sector.md) had left it out.

**How it showed.** A durable checkpoint's file in the store gave EIO. `kedge verify` said that it could not be read, and left it, although both nodes
had good copies. Once those had gone, so had the checkpoint.

**Cause.** Only wrong bytes and a missing file counted as damage in the store.

**Fix.** A check of the store that meets a medium error three times reports damage, if a node holds the bundle. The file is then written again.

**Test.** The script.

**Cost.** A verify during which the store's server gives such errors has good files written again.

**What is left.** With no copy on a node, such a file is reported as unreadable, and its checkpoint is not taken for lost: a network file system gives
the same errors while its server is away. A restore then fails until the file can be read, or the operator rolls back.
