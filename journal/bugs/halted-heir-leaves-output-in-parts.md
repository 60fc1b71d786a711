# halted-heir-leaves-output-in-parts

Script: `test/privileged/outputs/halted-heir-leaves-output-in-parts.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A job is halted in a hand-over, before the heir has launched it. Both exit with 75, and the file has only the last launch's rows. The rest is hidden.

**Cause,** by the finder's reading. runner.go:97 passes over both the ousted run and one with no launch.

**Fix.** None has been tried yet, and the script is expected to fail.
