# New rows that equal the whole seed, and go on past it, are dropped

Script: `test/e2e/outputs/equal-rows-outgrow-seed.sh`. A model found it, as a tester.

**How it shows.** Two equal rows are saved. The resumed model writes four more from the file's start, and the output has four in all, with status 0. Release 0.6.0 had six.

**Cause.** The file has grown, no page was cut from it, and it begins with the seed, so it looks as if the model had appended two rows.

**Why it is open.** [The seed's entry](../seeding-a-launchs-file.md#seeing-a-rewrite) has the four ways that were weighed. It needs fewer saved rows than one interval has, and new ones with the same bytes.
