# A shortened leg finished past its end

Script: `test/e2e/workflow/shorter-leg-ends-past-its-end.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** The leg 2..5 had got to step 35. The leg 2..3, which ends at step 30, then did nothing and finished at step 35.

**Cause.** The store knew only finished legs.

**Fix.** It records the leg that is launched, and the step at which that began. A leg with another end begins anew, and must save a later step itself. Refusing another end outright would also have barred the harmless change. A run with no `--leg` could take the job past the end in the same way, so the record also names the tries: see `plain-run-passes-legs-end.sh`. See [a leg finishes on evidence](../leg-evidence.md).

**Cost.** None.
