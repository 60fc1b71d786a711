# A node drained into a bare mount point

Script: `unmounted-node-durable`. A model that tested the control plane found it.

**How it showed.** One node lost its mount of the store. It wrote its bundles into the empty directory underneath, and reported success. Two
checkpoints were called durable without them, and retention deleted the only whole one.

**Cause.** The store's directory driver took a root that exists for the store, and made whatever directories a file needed. The leader believed
the node's report.

**Fix.** Once a process has seen the log, a lease, the credentials or the identity, a root with none of them is an outage, for reads and writes alike. The
node's drain fails, and the bundle's other holder takes it. That also keeps the leader from putting the private key back into a bare mount point.
Device numbers were not compared, since a remount may change them. The leader also looks for every bundle before it writes the manifest.

**Tests.** `TestABareMountPointIsAnOutage` in `internal/store`, and the script.

**Cost.** None: one `stat` takes the place of another.
