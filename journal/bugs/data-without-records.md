# data-without-records

Script: `core/data-without-records`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 2. (BUGS.md's lead "Past 16 nodes, an allocation may have all of a checkpoint's data and none of its records".)
- Promise: P4a, O15, B17.
- For users: after a job on more than 16 nodes, a next allocation that has every shard of the newest saved checkpoint on its disks may silently resume from an older one.
- How it showed: 20 nodes; the ranks are on the four that joined last, and so keep no records. The next allocation is those four. It restored step 10 and did not list step 20. With one of the 16 keepers added, it restored step 20. In general it takes an allocation that lacks the 16 keepers but has a holder of each bundle.
- Cause: internal/control/coordinator/roles.go:14 `maxKeepers`, and orders.go:164: only keepers get the record, and they are chosen with no regard to who holds the bundles. The copies are then dropped as strays (collect.go:118).
- Fix: also write each saved record to the store in the background, without waiting for it, and adopt from there; or give each holder its own bundle's part of the record, from which a leader can put it together.
