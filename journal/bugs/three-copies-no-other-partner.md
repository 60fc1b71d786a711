# three-copies-no-other-partner

Script: `core/three-copies-no-other-partner`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 2 (one fault that lasts, with `--copies 3` and exactly three racks).
- Promise: S17 ("A slow partner is bypassed"), P0, P7a (the reason given is wrong).
- For users: with `--copies 3` in three racks, one node that cannot take copies, even an idle spare, stops every checkpoint of the job, though its neighbours have room.
- How it showed: three racks of three nodes; the spare's disk is too small. At first an owner's former partner stood in. Once partners were given out again (another spare joined; a change of leader should do too), every call waited for the attempt deadline and was skipped, blaming a healthy node. With `--copies 2` the same spare is bypassed.
- Cause: internal/control/placement/partners.go:146-177. With no further domain, both hedges come from `neighbour`, which takes them from the first holder's domain. The second partner so has no stand-in, and steer.go's `pick` finds no other node in its domain. `hopeless` (steer.go:283) needs all partners to be full, so the skip waits for the deadline and does not name the spare. A full disk is not `diskTrouble`, so the leader does not place around it either.
- Fix: give one hedge in each holder's domain first. Let the leader replace a partner that owners report as failing.
