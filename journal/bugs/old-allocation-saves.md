# A replaced allocation goes on reporting saves

Script: `known/old-allocation-saves`. A model that tested the limits that the manual admitted found it. **It is open**, and no fix has been tried.

**How it showed.** An old allocation that could not reach the store reported three checkpoints as saved, after a new one had made its own durable. None of the three could ever be restored.

**Cause.** Saving needs no lease, so that it can go on while the store is down. The old nodes cannot tell an outage from being replaced.

**What to try.** A new allocation now [asks the old leader](full-store-second-allocation.md) before it claims, and refuses if it answers. That leaves nodes that reach neither the store nor their successor. Ask Slurm whether the old job still runs, and then try a lease, without giving up saves in an outage.
