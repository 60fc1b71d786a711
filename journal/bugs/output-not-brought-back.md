# An output that Kedge had moved aside was not put back

Script: output-not-brought-back. A model that tested the client libraries found it.

**How it showed.** A job went back to step 10, then to a step before the file existed, then forward to step 20. The restore succeeded with no file.

**Cause.** A missing file came back only from a cut with the marked inode. The bytes of steps 11 to 20 were in an earlier cut, which is a copy.

**Fix.** Once one cut has the marked inode, all earlier ones are tried too. [The list of cuts](copied-job-loses-moved-output.md) has since taken the inode's place.

**Test.** `TestAnOutputComesBackAfterAnyRestores`, and the script. **Cost.** None.
