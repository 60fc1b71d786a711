# A torn input was not judged

Script: `test/privileged/watch/watch-torn-input-has-no-marker.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A campaign that was killed in mid-set moves to Kedge, with `--done` and `--check`. It is told to resume from the torn set, which has no marker and fails the check. Status 0.

**Cause,** by the finder's reading. `findStart` asks only `lacks` (watched/start.go:26).

**Fix.** The starting set must pass `--check`, or have no less than the set before it, and must have its marker if that set has. [`--start-from`](../the-input-in-the-store.md) overrules this.
