# A purge of the identity hid the nodes' copies

Script: `purged-identity`. A model that tested the limits that the manual admitted found it.

**How it showed.** A purge took `credentials.pem` and `identity.pem` between two allocations. The job resumed from the older, durable step and said
nothing, although the same nodes held a newer one.

**Cause.** The agents invented a new identity. It names a node's directory for the store, so they started with empty ones.

**Fix.** Each claim writes the identity into the store log, and the agents take it from there first and put the file back.

**Tests.** `TestTheLogOutranksTheIdentityFile` in `internal/store/creds`, and the script.

**Cost.** About 300 bytes in each log entry, and one more read of the log as an agent starts. A store that only earlier releases have used has no
identity in its log, so a purge of both files before its first run under this one still hides the nodes' copies.
