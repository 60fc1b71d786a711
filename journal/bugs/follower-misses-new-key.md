# follower-misses-new-key

Script: `test/privileged/store/follower-misses-new-key.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (new credentials, or `rekey`).

**How it showed.** `events --follow` stays alive, and never prints another event or a gap.

**Cause,** by the finder's reading. control/operator/client.go:273 loads the key once.

**Fix.** None has been tried yet, and the script is expected to fail.
