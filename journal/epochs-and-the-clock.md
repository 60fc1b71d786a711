# Epochs and the clock

**The problem.** A whole backup of the store opens like any store. On other nodes, the job then gave out the IDs of the lost work again, against promise 5.
Nothing but the clock differs between that run and the first one after the backup was taken.

## What release 0.6.0 did

An ID was the epoch times 10^9, plus a count, and epochs skipped one number for each ten minutes since the store's first claim. [`kedge recover`](recover-doubts-history.md) raised them to the minutes since 2026.

| Option then | Why not, as we thought then |
|---|---|
| The minutes since 2026 at every claim | Every ID would have 15 digits. |
| Tenths of a second, with fewer IDs in each epoch | Released libraries find a run's epoch by dividing by 10^9, and stamp outputs with it. |
| See by a file's inode or change time that the store is a copy | A snapshot that is rolled back keeps both, and a bucket has neither. |
| Skip one number for each ten minutes since the last claim | A few quick restarts would put a job ahead of the clock for good. |
| One number a second | There are only 2^23 epochs below 2^53, which would last for 97 days. |

That left IDs coming again for ten minutes after each start of the agents ([backup-at-once-repeats-ids](bugs/backup-at-once-repeats-ids.md)), and falling after a backup from before a `kedge recover`.
The mistake was to take the billion IDs of an epoch as given. A job that saves every ten minutes uses 11,000 in 76 days.

## The rule now

An epoch's number is the time of its claim, in ticks of 60 ms since the last day of 2025, and it has a million IDs. So IDs rise by 10^9 a minute, as those of `kedge recover` did, and stay below 2^53 until 2041. The number needs nothing from the log, which may be a backup of any age.
If the store knows of that number or a later one, the claim takes the next one up. So a clock that is slow, or stands in 1970, lowers no ID. One that is past 2041 is ignored, and one that is just short of that leaves a billion epochs.

Agents take longer than a tick to start. A command without agents can be quicker, so it waits for its tick to pass before it returns. That replaced the rule by which such commands took their predecessor's number again.

## Old stores

| Option | What came of it |
|---|---|
| Multiply old epochs by 1,000 as they are read | This was the first plan. But epochs are also in records' ancestries, nodes' notices, leases' names, timesheets and outputs' stamps. An old epoch's run numbers would have spread over 900 new epochs, since they start at a random place. Not built. |
| Tell old IDs from new ones by their size | After a `kedge recover`, old IDs are just as large. |
| **Let the epoch's number say which kind it is** | Chosen. Old epochs are below 2^23, and the clock passed that in the first week of 2026. A new one is never below it, whatever the clock says. Nothing stored is converted, and `ledger/numbers.go` has all that knows of the two kinds. |

An ID alone no longer tells its epoch. Nearly every use only asked whether an earlier epoch gave it, which is a comparison with the epoch's first ID. A record now names its epoch. Two rules ask whether two bare IDs are of one epoch. They go by the million, and for an old epoch that gave more, they err towards keeping a copy or reporting a pin.

Run numbers stay the epoch times 10^9, plus a count. A prototype had agents multiply them by 1,000 for the library, but could not have told an old run's number from a new one on the way back. As it is, no library, stamp or side file changes. The price is 18 digits, in one field of the status.

Every file now has version 2, since 0.6.0 would multiply a timed epoch by 10^9. Its commands fail with its message about the version. Its agents wait, and log that message.

## What went wrong on the way

- Drains were first numbered like runs. Directories with 18 digits were then not recognised, by a limit of 53 bits in the parser, and every backup script failed. With that limit raised, release 0.6.0 still could not see them. So when the log was lost, its `kedge recover` went back to the old checkpoints, and did not refuse. Drains now count within the epoch's range of IDs.
- A log trusts records from before the first epoch that it lists, since a rebuilt one knows nothing of those. A new log's first epoch used to be 1, and is now later than any record. So a backup of a store that had never been used would have taken the nodes' work for its own, unasked. Such a log now begins its list with an empty entry. Seed 40 of the simulation caught a first version of that, which was fooled by a stranger's directory.

## When an epoch's IDs run out

With 100,000 left, the leader ends the epoch, and runs go on in the next, as after any restart of the cluster. That takes the store. If the store stays down until the last ID is gone, calls are skipped. `TestAnEpochEndsWhenItsIDsDo` shows both.
The simulation also runs with epochs that end after four IDs. At first they went on doing so after the faults had stopped, and 6 of 150 seeds never finished a drain. That takes an epoch that is shorter than a drain, and a real one has at least 500,000 saves.

## What is left

After a backup is put back, the clocks must agree within the time that this takes. A clock that was once far ahead leaves the store's epochs counting by one, and a backup can then bring them again. Nonces still tell the two histories apart, and four scripts make such a clock to show that.
A store that 0.6.0 has recovered can be ahead of the clock, so the ticks [begin a day early](bugs/old-recover-outruns-the-clock.md).

**Cost.** IDs have 15 digits, so every command that takes one also takes `--step`. A command without agents takes up to 60 ms longer.
