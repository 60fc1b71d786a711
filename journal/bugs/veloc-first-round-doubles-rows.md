# A VeloC takeover that redoes its first round has that round's rows twice

Script: `test/privileged/veloc/veloc-first-round-doubles-rows.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault. It is a regression: 0.5.0 refuses the second run with 70, and now it ends with 0 and "20 20 30". That breaks promise 15.

By its reading it came with ef2c37ec. "ocean" 10 is read from `persistent`, but the inherited "ice" 10 is in step 20's checkpoint. `restore_regions` in `client/veloc/veloc.c` restores that, and so takes the outputs to step 20. `dropin_reread` for an inherited name would leave them alone.

**Fix.** An inherited name is only reread, so the outputs stay as they are. With `--output`, this run is then refused, as in 0.5.0, since no checkpoint says where the rows of step 10 end. No row is lost or doubled.
