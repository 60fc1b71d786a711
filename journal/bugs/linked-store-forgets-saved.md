# A job resumed behind its saved work if its directory was moved and linked

Script: `test/privileged/copies/linked-store-forgets-saved.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is ordinary: `mv run project-run; ln -s project-run run` between two allocations on the same nodes, with `--store` unchanged.

Promise 4 says that a restore takes the newest whole checkpoint in reach. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks.

Step 10 is durable and step 30 is saved. After the move, the agents start with no remark, the job resumes from step 10, and `kedge status` says OK and that nothing saved is at risk. Without the link, the agents refuse to start, as they should.

The cause is in `store/setup/orphans.go`. `Origin.isGone` opens the old location to tell a move from a copy. Through the link it reads the very store that has moved, finds the same identity, and takes the new location for a copy.

Release 0.5.0 has it too. The fix for renamed-store-forgets-saved missed this case.

A suggested fix is to have `isGone` resolve the old location with `st.Location`, and count the store as moved if that no longer equals the location that was noted. `os.SameFile` on the two would also cover a bind mount.

**Fix.** A second tester found [moved-store-behind-link](moved-store-behind-link.md) at the same time, and its fix covers this case.

**Test.** The script, which failed before the fix.

**Cost.** None.
