# full-store-ignores-stop

Script: `test/privileged/launch/full-store-ignores-stop.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With a full store and one domain, a job with `--stop-wait 3s` still runs 80 s after SIGTERM.

**Cause,** by the finder's reading. supervisor/stop.go:198.

**Fix.** None has been tried yet, and the script is expected to fail.
