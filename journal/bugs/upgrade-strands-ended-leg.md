# A leg that ended just before an upgrade needs the user's word

Script: `test/upgrade/store/upgrade-strands-ended-leg.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** Under release 0.7.0, the first leg's model came to its end, and the try was stopped before the leg was recorded. After the upgrade each retry gave 70.

**Cause.** That release kept no record of a leg that it had begun, so nothing says whose work the store has.

**Why it is not fixed.** A spin-up with no `--leg` that is stopped at the same point leaves the same store. Its first leg must not finish with no work: see `first-leg-after-spin-up.sh`. The old job state does not help for a watched leg either, since that release called a model ended whenever its script gave 0, also if it hid a failure. So the refusal stays. It no longer says that the leg has saved nothing, and it names the flag with its value. The script checks that this finishes the leg. The tester's third case, a store made from an archive, [is fixed](remade-store-ends-shorter-leg.md).

**Cost.** One try by hand, if the upgrade falls between a leg's last checkpoint and its record.
