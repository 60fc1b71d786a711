# A set-up inside another with the same key makes the outer one run for ever

Script: `test/e2e/set-up/nested-same-key-never-ends.sh`. A model found it, as a tester.

**How it shows.** Both have one key, such as `NULL`, and the outer body names its fields before the inner loop. The inner call gives `KEDGE_OK` and skips its body, and the outer body repeats with no error.

**Cause.** The [first fix](nested-set-up-never-ends.md) noticed only a field that was named after the inner call. Without one, the calls are exactly those of a program that runs set-ups in turn under one key.

**Fix.** The outer loop's next call fails if it would begin the 17th set-up in a row with one key and no checkpoint between. The manual has always allowed a run only 16.

| Another way | Why not |
|---|---|
| Fail the inner call itself, for its other variable | A right program may end its loop with a second call, or through a wrapper whose variable moves. |
| Fail the outer loop's next call, if the last set-up began with its variable and ended with another | That was the first fix, and it [refused a right program](second-set-up-refused.md). |
| Compare the callers' addresses | A compiler may copy a loop's condition. |
| Compare the depths of the stack | Go moves a caller between threads. |
| Refuse one key twice in a row | Two parts of a model may well both pass `NULL`. |

**Cost.** The inner call still gives `KEDGE_OK`, so the outer body goes on to its end without the inner one's results. It runs 16 times before the error, or [sooner](nested-same-key-is-skipped.md) if it leaves the inner loop out. A program with over 16 set-ups in a row under one key must give them keys of their own.
