# A relaunch recalled a set-up that an inner one had cut short

Script: `test/e2e/set-up/nested-error-ends-at-relaunch.sh`. A model found it. 0.7.0 has it too.

**How it showed.** A coupler began its component's set-up, with the same key, only when it computed. The first launch got [the error for that](nested-same-key-is-skipped.md). The relaunch recalled the outer set-up, and ended with 0 without the component's result.

**Cause.** The inner call had ended the outer set-up as a success, so it was remembered before the error could be known.

**Fix.** A set-up is remembered only if the call that began it also ends it.

**Cost.** A program that begins and ends a set-up on two lines, which the manual does not show, computes it in each launch. The log says why.
