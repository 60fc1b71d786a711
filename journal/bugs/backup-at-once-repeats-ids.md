# IDs came again if a backup is put back within ten minutes of a start of the agents, and nobody runs `kedge recover`

Script: `test/e2e/backup/backup-at-once-repeats-ids.sh`.

**Found by** a model, from a limit in the manual. Release 0.5.0 has it too, however much time has passed.

**How it shows.** On a node with an empty disk, step 30 gets the ID that the lost step 20 had. Nonces still tell the two apart.

**Cause.** Only the clock tells this run from the one that saved step 20, and epochs follow it in steps of ten minutes. A log of 0.5.0 has no time to count those from, and a tester saw an ID come again with such a backup after 21 minutes.

**A first attempt.** With a pace of one epoch a second, the script passed five times of five. But `TestWrongClocksDoNotUseUpTheEpochs` then reached epoch 315,360,066, and there are only 2^23. Even right clocks would use them up in 97 days, which a job of 76 days can take with its time in the queue. The change was undone.

**Fix.** An epoch has a million IDs, and not a billion, so its number can be [the time of its claim](../epochs-and-the-clock.md), to 60 ms.

**Tests.** The script passes, and so does `backup-from-before-recover-lowers-ids.sh`. Both fail on 0.6.0. The simulation now demands that IDs rise across every backup, and catches the planted bug `backup-repeats-ids`.

**What came with the fix.** `commands-take-a-step.sh` checks that each command takes `--step` in place of the longer IDs. `last-release-refuses-timed-epochs.sh` checks that 0.6.0 refuses a store which has them.
