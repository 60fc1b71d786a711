# A watched leg that is stopped at its end needs the user's word

Script: `test/e2e/workflow/watched-leg-stopped-at-its-end.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** The time limit stopped a script after its model had left the leg's last set. Each retry had nothing to compute, and gave 70. In release 0.7.0 it finished.

**Cause.** A script that may hide a failure must leave a new set to show that its model ran.

**Why it is not fixed.** Take two legs whose first try saves step 10 and is stopped. One ends at step 10, and its retry has nothing to do. The other ends at step 20, and its retry's model fails to start, which the script hides. Both retries leave no set and exit with 0, on the same store. To finish the first is to finish the second, which is [a wrong answer](watched-leg-does-nothing.md). So the refusal stays. It now names the flag with its value, and the other way on, which is a script that stops at a failure. The script checks that the flag finishes the leg.

**Cost.** Such a campaign stops until a person changes its command. One that always gives `--last-step` never meets this.
