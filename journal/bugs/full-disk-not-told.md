# full-disk-not-told

Script: `full-disk-not-told`. A model that tested the node's data path found it.

**How it showed.** Another program filled one node's disk. The checkpoint stayed open for two minutes, and its skip blamed the healthy node.

**Cause.** ENOSPC and EDQUOT were the only failures that did not put a disk in trouble. So the node neither held its partner's copy in memory nor told anyone.

**Fix.** The exception is gone. The checkpoint is saved, and `kedge status` names the disk and the error.

**Test.** The script.

**Cost.** Such a node holds copies in memory until one of its own bundles has reached the disk again.
