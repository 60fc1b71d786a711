# second-run-takes-live-output

Script: `test/privileged/outputs/second-run-takes-live-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A second `kedge run` on standing agents, whose program fails at once, deletes the running job's file. That saves on, exits with 0, and lacks steps 13 to 30.

**Cause,** by the finder's reading. outputs.go:96 in internal/launch/outputs, and feed.c:80; D hides it.

**Fix.** None has been tried yet, and the script is expected to fail.
