# A numbered header with no row under it comes twice

Script: `test/e2e/outputs/rowless-header-comes-twice.sh`. A model found it on the real programs.

**How it shows.** The job resumes before its first row, repeats the header, and ends with 0.

**Cause,** by reading. `is_only_above_numbers` in primer.c needs a row of numbers under the header.

**Fix.** [A resumed launch finds its saved rows](../seeding-a-launchs-file.md) before it starts, so Kedge no longer needs to know a header. The script failed before that, and is unchanged.
