# pin-newer-misses-saved

Script: `tools/pin-newer-misses-saved`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (one fault: an allocation that ended without its last drain).
- Promise: P8a, P13a, O1; the flag's help, "pin the checkpoints that it leaves behind".
- For users: with no agents running, `kedge rollback --pin-newer` succeeds without pinning the newer checkpoints that are only on the nodes, and they are deleted as the job goes on.
- How it showed: step 200 saved, step 100 durable, agents ended. The command exits 0 with no word of step 200. After three more saves on the same nodes it is gone. With agents up it is pinned and drained.
- Cause: internal/control/catalog/commands.go `rollback` pins only what the catalog has, and the Visitor's catalog (epoch/visit.go `Do`) has only the store's checkpoints; the gap covers all the rest. From reading, `reach.Whole(k)` in the same loop also leaves out, in silence, one whose nodes are away for a moment, and `--fall-back` relies on it.
- Fix: mark the gap itself as "pin what turns up in it", and pin such records at `adopt`; pin newer ones whether or not they are whole now. At the least, say in the answer what could not be pinned.
