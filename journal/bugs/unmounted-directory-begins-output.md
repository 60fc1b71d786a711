# unmounted-directory-begins-output

Script: `test/privileged/outputs/unmounted-directory-begins-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The next launch's node lacks the outputs' mount. The job goes on into the bare directory, and exits with 0. The real output stops at step 12.

**Cause,** by the finder's reading. takeover.c:157, though `kedge run` has just set the file aside.

**Fix.** None has been tried yet, and the script is expected to fail.
