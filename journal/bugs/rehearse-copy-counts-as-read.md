# rehearse-copy-counts-as-read

Script: `test/privileged/rehearse/rehearse-copy-counts-as-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** EXACT for a program with one dated, fixed name that always starts over, since its script makes a backup of the file.

**Cause,** by the finder's reading. internal/launch/rehearse/digest.go:158: any read counts.

**Fix.** None has been tried yet, and the script is expected to fail.
