# drain-wait-misses-last-call

Script: `core/drain-wait-misses-last-call`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong (a loss once the script gives up its nodes). Rank: 1 (one short pause).
- Promise: P13a, O7.
- For users: if one node's agent is a moment late when the job exits, `kedge drain --wait` reports success at once with the checkpoint before, so the job's last checkpoint, even a pinned one, is not in the store when the allocation ends.
- How it showed: all four ranks pinned step 20 and closed with KEDGE_OK, while one agent was paused, for less than the leader's patience. Status showed "1 being saved". `drain --wait` said "The store holds ... (step 10): it is durable" and exited with 0. The pin was saved only after the agent woke. (`--heartbeat 3s` only gives the script a margin. No node is down, unlike in history/drain-wait-older, and the leader knows of the pin, unlike in known/pin-reaches-no-agent. I did not try `kedge run`'s own last drain.)
- Cause: internal/control/coordinator/drain_command.go:69 waits only while `finishing`, and runs.go:227 counts an open attempt only if every rank's bundle is sealed or every rank is reported closed. A node whose report is late satisfies neither. `strandedPins` looks only at committed pins. By reading, a new run uses the same test (runs.go:75), and so ends the old one and throws that checkpoint away (S2).
- Fix: for a drain, wait for every attempt that was opened before the command and is not skipped, until it is settled or has stood still for the deadline. Fail if one with a pin is then unsaved.
