# Both sides of a hand-over left the job to each other, and nobody drained it

Script: `test/privileged/launch/both-sides-leave-hand-over.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is unusual: the new model fails to start just as the old allocation leaves. The script widens that moment with a remote shell that lags.

**Promise:** Promise 16 says that a hand-over loses no kept checkpoint, and that the old allocation goes on if the new one fails.

**How it shows:** The new nodes have copied step 3. The old `kedge run` gets SIGUSR1, and exits with 75, saying that the job goes on in the new allocation. The new one exits with 70, saying that the job goes back. Both are diskless, so the next run resumes from step 1, though no node has failed.

**Cause:** `lend` leaves when it is pressed and the hand-over is `Secured`, and does not tell the leader. `giveBack` sets `Elsewhere` as long as any old agent is still connected, so `conclude` skips the drain. Both are in internal/launch/supervisor/handover.go.

**Release 0.5.0** passes the script.

**Suggested fix:** Have an heir that gives up drain first, if its status shows the hand-over as secured.

**Fix.** Neither side now leaves on what it has only seen. The old one asks the leader to release it, and the new one asks it to keep the donors. The leader grants only the first, and the other side then drains.

| Other way | Why not |
|---|---|
| An heir that gives up always drains first | The old nodes would stand idle for a whole drain, where they can now relaunch at once. |
| The old side stays until the heir has resumed | It would use up the time that its own drain needs, and the heir would still throw its copies away. |
| The heir hands the job back, and stays as a donor | The old side waits for the heir's end before it launches, so each would wait for the other. |

**Test.** The script, which failed before the fix.

**Cost.** One more request on each of those ways out.
