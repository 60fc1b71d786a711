# A newer checkpoint that comes back

## The problem

Racks came back with their disks at 27 s. The restore read the store until 51 s, and the job gave up 17 intervals. A round's choice was final.

## The design

A choice is still never changed. Its round ends, and `Choose` is asked again in another, so there is no second rule for what a restore takes. The question is only whether to end it, and how.

**Whether.** Staying costs the work between the two checkpoints, by the job's own clock, and the rest of the read. Changing costs a read of the newer one, and perhaps a launch.

**How.** A rank that has been told nothing says so with its probe, from inside `kedge_restore`. If every rank has said so, the leader ends the round with a code that the library takes as "begin again". Such a rank cannot leave the call before the verdict, so no race can tell a program anything meanwhile. Otherwise the status names the gain, and `kedge run` weighs it against the start-up that it has just timed, plus half of that for ending the launch. It then sends `ABANDON`, after which the round cannot succeed, and ends the launch only once the status shows that.

## A relaunch after the restore was built, and taken out

[The cache](a-cache-of-the-durable-checkpoint.md) makes the read so short that racks may return just after it. So the commit "restores: take a newer checkpoint that comes back, where that is sooner" went on offering the relaunch until the run's first checkpoint call, with a gain that shrank as the work was redone. It could have saved up to a whole drain's lag.

But a program that has resumed from the older checkpoint cuts its own history files back to it, or begins a month's file anew. A jump forward then leaves a hole in files of which Kedge knows nothing, where going on would have filled it. A crash at that moment does the same, but Kedge must not cause one. Time is not worth a wrong answer, so the offer now ends with the verdict. `ABANDON` closes the race between the two, except that a new leader does not know of it.

## Options

The others were weighed by reading.

| Option | Why not |
|---|---|
| Always relaunch. | It costs 300 s of start-up where none is needed, and does nothing without `kedge run`. |
| Change the choice within the round. | Each agent would have to take back a probe's answer, a window and a half-filled buffer. A new round has all that already. |
| End the round unless some rank is known to have been told. | A late `kedge_probe` would race with the verdict. Only word from all ranks is evidence. |
| Give the program `KEDGE_ELOST`, after which programs try again. | Not all do, and one that has sized its arrays from the probe would go on with those. |

## Guards

- A checkpoint that was whole at the choice, and that its readers could not reach, does not count as having come back. Nor is a launch spent twice on one checkpoint.
- An overtaken restore may have written to the regions. The next fills them all, unless it is on other blocks, where a cell that nobody saved would keep the older checkpoint's bytes. So a restore with a wish is left to the launcher, and one that finds other blocks after it was overtaken fails. One run by hand showed that failure, and then the relaunch with the right bytes. No script has it.

## What went wrong on the way

- The first script expected a relaunch, and got none. The nodes that came back also had the older checkpoint, so they ended its read at once, and a launch would have cost more than the one second at stake. Kedge was right.
- The rest of the read was first estimated from where the leader believed the bundles to be. With holders whose files were gone, and a store that was down, that came to nothing, and the job sat out `--restore-wait`. A read that stands still now counts for as long again.
- The script first took a node and its listed partner for the two holders. In one run of six a hedge had left a third copy of the older checkpoint, so its restore ended before anything came back. The script now asks the leader's plan which two nodes leave a share to the store.

## Measured

This is `test/measure/lost-racks.sh` again, [as for the cache](a-cache-of-the-durable-checkpoint.md#measured). Eight of 24 nodes lose power, and start again once a third of the older checkpoint has been read. The caches were deleted first, so the gain is this change's alone.

| The ranks | Release | From the store, % | Steps redone | To resume, s | Launches after the loss |
|---|---|---|---|---|---|
| only restore | 0.6.0 | 100, 100, 100 | 41, 47, 37 | 11.8, 11.4, 11.6 | 1 |
| | now | 35, 37, 39 | 0, 0, 0 | 5.5, 5.6, 5.6 | 1 |
| probe first | 0.6.0 | 100, 100, 100 | 35, 37, 43 | 11.8, 11.8, 12.2 | 1 |
| | now | 39, 37, 36 | 0, 0, 0 | 5.9, 5.3, 5.6 | 2 |

The worst of the further runs took 6.2 s. These ranks have no start-up, so a relaunch is nearly free. With the caches in place and the nodes back at the first read of the store, both releases took the newer checkpoint, since the choice had not yet been made. With a cache and a start-up of minutes, the lost share is likely to be read ahead before the ranks ask, which leaves this change little time. It matters most where there is no cache. That is reasoned, and not measured.
