# A binary header comes again at each launch in a file of --output

Script: `test/privileged/outputs/binary-header-comes-twice.sh`. The model that fixed [the same for text](header-for-empty-file-comes-twice.md) wrote it. Each launch's file begins empty in release 0.5.0 too.

**How it shows.** A model writes its grid's size if its file is empty. After a resume, the size is among the records, and the job ends with 0.

**Cause.** Only a line of text that does not begin with a number is given as [a primer](../priming-a-launchs-file.md).

**Left open in 0.6.0.** These were weighed.

| Way | Why not |
|---|---|
| Prime with the first bytes and a mark | Kedge does not know where a record ends. A program that counts its records by the file's size, or reads them back, would be misled where it now works. |
| Prime with all the saved rows | That was built, and [lost rows](equal-rows-pass-for-seed.md). |
| Refuse a launch whose first bytes are the output's | Every unformatted Fortran record of one length begins alike. |

**Built, and undone.** A launch was refused if its file began with the output's first four bytes, and those came nowhere else in its first MiB. The script passed, and so did `primer-doubles-binary-records.sh` and `equal-rows-pass-for-seed.sh`. But the second model below then stopped with 70.

**Two models that look alike.** One writes 360 if its file is empty. The other writes it as a record before each odd step. Each ran to step 2, and then to 4, under `strace`. Their 34 calls on the output were the same, and so were the sizes of their messages to the agent. Both left `360 1 2 360 3 4`, which is wrong for the first and right for the second. Only a file that is not empty would part them, and the table says what that costs.

**Fix.** [A resumed launch finds its saved rows](../seeding-a-launchs-file.md) before it starts, so Kedge no longer needs to know a header. The script failed before that, and is unchanged.
