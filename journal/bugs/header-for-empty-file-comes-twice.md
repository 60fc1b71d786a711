# A header that is written to an empty file of --output comes at each launch

A model found it, on the real programs.

**How it showed.** A model wrote its header whenever the file was missing or empty. After two kills the output had it three times, with status 0.

**Cause.** Each launch's file began empty, and all that the model wrote after its restore was added to the saved rows.

**Tried, and undone.** The restore put a copy of the saved rows into an empty file that the model reopened for each row, and later also into one that it had open to append. That gave one header. A model that tested it found four regressions within half an hour:

- [New rows were lost](equal-rows-pass-for-seed.md) if the model emptied the file, and they equalled the saved ones.
- [A model that trims its own table](trimmed-seed-stops-saves.md) could never save.
- [Two more loads in one launch](seeded-output-doubles-after-retries.md) doubled the output.
- [A rank that only opened the file](late-opener-called-writer.md) was refused as its writer.

The last three could be mended. The first cannot by the file alone, since a model that trims its table in place also empties it and writes the same bytes, and those must not count again. A lost row is worse than a second header.

**Fix.** The launch's file begins with [a primer](../priming-a-launchs-file.md), which is the header alone with a space at its end. That file has the cost, and the other ways that were weighed.

**Test.** `test/privileged/outputs/header-for-empty-file-comes-twice.sh` failed before the fix. The scripts of the four regressions still pass. Their tables have no header, so `test/privileged/outputs/primer-costs-no-row.sh` and `test/privileged/outputs/opener-of-primed-file.sh` try such habits with one.

**Elsewhere.** The file of `kedge_output_path` and a watched output have the saved rows themselves. [A binary header](binary-header-comes-twice.md) still comes again.

**Since 0.6.0.** [A seed](../seeding-a-launchs-file.md) has replaced the primer.

These scripts came with the seed. A model wrote each for a fault that it saw in the prototype, or to guard what 0.6.0 did.

- `seed-follows-the-checkpoint.sh` goes back, forward and through a reset. Release 0.6.0 fails it.
- `banner-cut-holds-no-seed.sh` checks that a cut has only what the program wrote as it started.
- `equal-rows-overwrite-seed.sh` has Fortran write equal rows over the seed.
- `given-output-of-0.6.sh` resumes from the files and notes that 0.6.0 left when it was killed.
