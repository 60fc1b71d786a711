# After a purge of an ensemble's directory, two members share nodes

Script: `test/e2e/ensemble/purged-ensemble-shares-nodes.sh`. A model found it.

**How it showed.** A purge takes the files of an ensemble on `--hosts`, which are written once and never touched. A member that starts next begins the log anew, and starts its agents on a running member's nodes.

**Cause.** A missing entry is taken for the log's end, and a running member never checks or renews the entries that it has read.

**Fix.** A running member writes the log's entries again each hour, so a purge by age finds no old file. It also looks for the first entry every 5 s, and puts back what is missing, with the first entry last. A member that finds the log's directory with no log in it waits up to 15 s for that.

**What is left.** Nothing is put back if the log's whole directory has been deleted, since that looks like a file system that is not mounted. A purge by age cannot do that.

**Cost.** Each member reads one more small file every 5 s.
