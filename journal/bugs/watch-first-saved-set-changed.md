# watch-first-saved-set-changed

Script: `test/privileged/watch/watch-first-saved-set-changed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The restore replaces the finished file with the unfilled one that it saved. Status 0.

**Cause,** by the finder's reading. `fetch` puts back whatever differs (watched/putback.go:52).

**Fix.** None has been tried yet, and the script is expected to fail.
