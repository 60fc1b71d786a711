# A diskless job ended without reading its last pin back

Scripts: `diskless-end-skips-read-back` and `keepers-end-skips-read-back`. A model found it.

**How it showed.** A diskless job pinned one of its last steps, and the store kept a wrong byte of it. `kedge run` ended the agents, and with them the only good copies, and gave 0.

**Cause.** A pin was read back only when retention let its copies go. On diskless nodes the agents' end drops them too.

**Fix.** After its last drain, `kedge run` has those pins and checkpoints of the rule verified, which mends them. That comes after the drain, so it cannot cost one. It gives way to a signal, to a deadline that leaves less than a drain's time, and to a store that stands still, and the log then says that it was not done.

Diskless keepers do the same at their end. A [campaign](../campaigns-of-weeks.md) then showed that a successor in the lobby gave up after `--node-wait`, while the read-back ran. So it now gives way to the next allocation too, and the lobby counts all of the holder's progress.

**Test.** The scripts, and the campaigns for the successor.

**Cost.** A diskless allocation whose last saves include such a checkpoint lasts a drain's time longer for each. A stop at the deadline leaves no time for it, since the job would otherwise lose that much work in each allocation. Agents that have lost their launcher do not read back at their end, since the same command waits for them to go.
