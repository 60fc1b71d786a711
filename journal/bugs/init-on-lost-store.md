# init-on-lost-store

Script: `test/privileged/store/init-on-lost-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, and a mistaken `init`.

**How it showed.** `init` accepts a purge's remains that have only `notice`. The job starts over beside the node's copies.

**Cause,** by the finder's reading. store/setup/setup.go:19; node/agent/connect.go:97 heeds only undrained copies.

**Fix.** None has been tried yet, and the script is expected to fail.
