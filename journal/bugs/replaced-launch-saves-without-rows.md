# replaced-launch-saves-without-rows

Script: `test/privileged/outputs/replaced-launch-saves-without-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A `kedge run` freezes, and the user starts another. The old rank saves while the new model sets up. The job resumes from that, and its output goes from step 12 to 21. Status 0.

**Cause,** by the finder's reading. The old run is fenced only at the new one's first call; feed.c:34 measures the new launch's file.

**Fix.** None has been tried yet, and the script is expected to fail.
