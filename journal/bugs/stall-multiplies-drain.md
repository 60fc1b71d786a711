# A stall early in a drain was counted up to ten times

Script: `stall-multiplies-drain.sh`. CI found it, as a rare failure of [store-pause-ends-job](store-pause-ends-job.md). 0.3.0 has it too.

**How it showed.** Drains took 0.1 s. The store had stood still for about 6 s when `kedge run` said "a drain takes 51.246s", and stopped a job that had 93 s of its 100 left.
No work was lost, but the rest of the allocation was.

**Cause.** Once a drain was a tenth done, its whole time was projected from its mean rate, and that rate had the stall in it. The older script's stall
rarely began with a drain between a tenth and a sixth done, so it almost always passed. The new script waits for that moment.

**Fix.** The projection is the drain's age, and what is left at its rate without the longest wait between two advances. So a stall counts once, and a store that is
slow throughout is still believed before the drain ends. The older script is unchanged.

**Other ways.** Leaving out only the stall that the status reports misses up to 5 s of it, since polls are that far apart, and that error is multiplied too.
Dropping the projection would notice a store that has become slow only after a whole drain.

**A regression.** A model that tested the fix found `slow-after-outage-overruns.sh`. When writes fail, a drain's progress falls, and the first fix kept the old rate until the drain had passed its old mark.
With a store that came back ten times slower, the last checkpoint was durable after 240 s, for a deadline of 215 s. The rate is now measured anew when progress falls.

**Tests.** Both scripts, `TestAStallCountsOnceInTheDrainUnderWay`, `TestASlowDrainIsBelievedEarly` and `TestAStoreThatComesBackSlowIsMeasuredAnew`.

**Cost.** A slow drain is projected one advance later, which is about 5 s. A second stall in one drain still counts as slowness, and [two cases were fixed later](stall-multiplies-pins.md).

**A fall that nobody saw.** That script later failed once more. The drain fell from over 75% to 50%, and by the code `kedge run` notices only if its last status, up to 5 s earlier, had more than that.
The rate is now also measured anew when the store begins to report an error. `TestASetbackBetweenTwoStatusesIsMeasuredAnew` fails without that.
That was not enough: the script still failed 2 runs of 6. Progress moves by chunks of 4%, so a tenth of the drain besides its longest advance took about all the time to spare. After a failure, a thirtieth now suffices.

**`slow-after-outage-overruns.sh` is gone.** It took 200 s, depended on the machine's speed, and failed at a load of 185. `TestAStoreThatReturnsSlowStopsTheJobInTime` plays it with the outage after each chunk in turn.
It fails if the rate is not measured anew, and also with a tenth in place of the thirtieth.
