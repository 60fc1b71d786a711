# A set-up inside another makes the outer one run for ever

Script: `test/e2e/set-up/nested-set-up-never-ends.sh`. A model found it, as a tester.

**How it shows.** The inner call gives `KEDGE_OK` and never runs its body, and the outer body repeats with no error.

**Cause.** Any call of `kedge_setting_up` ended the loop under way.

**Fix.** A call with another key fails, and so does the outer loop, unless the program has cancelled that. With the same key, C and Fortran cannot tell the call from the loop's end. The outer body then names a field outside any loop, and no set-up begins after that. If it has named its fields already, [other signs end the loop](nested-same-key-never-ends.md). Go refuses any inner set-up, as Python does.

**Cost.** A loop whose key changes in its own body now fails.
