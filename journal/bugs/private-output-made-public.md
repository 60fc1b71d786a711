# private-output-made-public

Script: `test/privileged/access/private-output-made-public.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A model creates its output with mode 600. Under `--output` it ends up as 644, and any user reads it.

**Cause,** by the finder's reading. client/c/outputs/berth.c:121 makes the run's file with 0666, and it never takes the rights of the model's file.

**Fix.** None has been tried yet, and the script is expected to fail.
