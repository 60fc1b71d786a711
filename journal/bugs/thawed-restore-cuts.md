# A restore on a thawed node cut an output of the next launch

Script: `test/bugs/review/thawed-restore-cuts.sh`. A model that tested the second round of fixes to `kedge run` found it. 0.3.0 has it too.

**How it showed.** A rank with two outputs froze while the first was cut. It thawed after a spare had taken over, and cut step 4 out of the second. The job ended with status 0.

**Cause.** The leader allows a restore once, and the rank then opens each output by name. The next launch's copy shields only a file that was open at the freeze.

**Fix.** A launch that follows a lost node adds a `claim` line to `.NAME.kedge-cuts` before it touches an output. A rank notes the last claim in its trial, which comes before the leader's answer.
It reads the claim again once it has opened the file, and fails if another launch has made one. Keeping every output open from the trial on would have needed a descriptor for each, and could not cover a missing file.

**Test.** The script.

**Cost.** One small synced write for each output, in such a launch. Earlier releases pass over the line.

**Not covered.** A rank that freezes between that check and its cut can still cut a file that the next launch [does not renew](piped-output-lost.md), or move aside one that was begun after the checkpoint.
