# A restore on a thawed node cut an output of the next launch

Script: `test/bugs/review/thawed-restore-cuts.sh`. A model that tested the second round of fixes to `kedge run` found it. 0.3.0 has it too.

**How it showed.** A rank with two outputs froze while the first was cut. It thawed after a spare had taken over, and cut step 4 out of the second. The job ended with status 0.

**Cause.** The leader allows a restore once, and the rank then opens each output by name. The next launch's copy shields only a file that was open at the freeze.
