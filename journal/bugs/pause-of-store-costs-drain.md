# Two ways in which a long drain was thrown away

A model found both, in the [campaigns](../campaigns-of-weeks.md).

**How they showed.** The store hung for seven minutes, and a drain that was 97% done was left for a newer checkpoint. And on disks of the size that the manual asks for, eleven drains in a row were left after ten minutes each, while a month was read back.

**Cause.** A drain that stands still for `--attempt-deadline` makes way for another, which is right for one that takes seconds. A drain also gives its room to new calls while a read-back holds the rest. The next one then began at once, and took half of the store from the read-back that would free the room.

**Fix.** A drain that is in no hurry may stand still for as long again as it has worked, up to the time of the last whole one. After a drain was left for its room, one that nothing waits for begins only once no read-back gets on.

**Test.** `TestAPauseOfTheStoreCostsNoDrainThatHasLongWorked` and `TestADrainThatWasLeftForRoomIsNotFollowedUntilTheReadBackEnds`.

**Cost.** A drain that is stuck for a reason of its own holds the next one up for up to a drain's time longer.
