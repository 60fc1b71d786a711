# A program that opens its own files was left with a lost checkpoint's

Scripts: `scr-half-moved-new-allocation.sh` and
`scr-own-paths-stuck-after-new-allocation.sh`. A model that tested the connectors found both.

**How it showed.** The nodes were lost with step 3 saved but not durable. If its files were half moved, the ranks started at
different steps. If they were whole, every later checkpoint was refused.

**Cause.** `SCR_Init` finished only the move of the checkpoint that it had restored, which was step 2.

**Fix.** `SCR_Init` now always restores. It puts the checkpoint at its own paths if any of them is half written, or if its program
made no restart calls and the files are not there. The design is in [last-writers.md](../last-writers.md).

**Tests.** The scripts, and the `direct` programs of `TestRandomHistoriesRestartFromOneCheckpoint`.

**Cost.** The job redoes the work since the durable checkpoint, although step 3's files may be whole; they are set aside. The
restore's time moves from `SCR_Have_restart` to `SCR_Init`.
