# After a purge of an ensemble's directory, two members share nodes

Script: `test/e2e/ensemble/purged-ensemble-shares-nodes.sh`, which is expected to fail. A model found it.

**How it shows.** A purge takes the files of an ensemble on `--hosts`, which are written once and never touched. A member that starts next begins the log anew, and starts its agents on a running member's nodes.

**Cause.** A missing entry is taken for the log's end, and a running member never checks or renews the entries that it has read.

**Fix.** None has been tried yet. This one is proposed. Have running members renew the log, as a leader does the store's.
