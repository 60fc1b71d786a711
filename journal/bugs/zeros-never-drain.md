# A state of zeros never drained

Script: `zeros-never-drain`. A model that tested the data path found it.

**How it showed.** A rank saved 3,000 MiB of zeros in a fraction of a second. The drain stayed at 0%, the leader ended it after 30 s for making
no progress, and the next holder fared the same, for ever. Status blamed the store.

**Cause.** Progress was the share of the file that the store had taken, and the store is handed only whole pieces of 64 KiB. A chunk of zeros
packs to 11 bytes, so the first piece needs 12 GB of state. The drain also sized its rounds by the bytes written, so it slept its longest
between them, and got through only 64 MiB of such state a second.

**Fix.** When the store has taken all that can be handed to it, progress is the state that has been packed, and that progress sets the pace too.
A store that takes nothing still shows no progress once there is a piece for it, so a hung one is noticed as before.

**Tests.** `TestADrainShowsProgressThroughZerosBeforeItHasWrittenAnything` in `internal/node/agent`, and the script.

**Cost.** None that is known. State that packs better than 4 to 1 wakes the drain more often, for a shorter time in all.
