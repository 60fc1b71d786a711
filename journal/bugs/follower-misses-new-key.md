# `kedge events --follow` kept an old key for ever

Script: `test/privileged/store/follower-misses-new-key.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (new credentials, or `rekey`).

**How it showed.** `events --follow` stays alive, and never prints another event or a gap.

**Cause,** by the finder's reading. control/operator/client.go:273 loads the key once.

**Fix.** The client loads the key at each search for a leader. It keeps the old one only while the store has none to give.

**Test.** The script, which fails on 0.5.0.

**Cost.** One read for each search.

**Elsewhere.** `kedge status --watch`, the dashboard and `kedge run` share that client.
