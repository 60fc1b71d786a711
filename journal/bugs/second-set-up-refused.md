# The second of two set-ups in turn is refused

Script: `test/e2e/set-up/second-set-up-refused.sh`. A model found it, as a tester. No release had it.

**How it shows.** A C program runs two set-ups in turn under one key. It begins each with no result variable, and ends it with one. The second fails with `KEDGE_EINVAL`.

**Cause.** The [fix for nested loops](nested-same-key-never-ends.md) took a change of variable for a sign of nesting. A right program can make the very same calls.

**Fix.** That rule is gone. Only the limit of 16 in a row ends such loops.

**Cost.** Nested loops with one key and a variable each now fail after 16 rounds, and not after one. `nested-same-key-never-ends.sh` asked for one round, which no rule can give without refusing this program, so it now allows 16, as it did for a shared variable. An inner loop that runs only once needed [another rule](nested-same-key-is-skipped.md).
