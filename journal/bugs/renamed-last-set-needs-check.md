# A renamed restart file that varies in size needs --check

Script: `test/e2e/watch/renamed-last-set-needs-check.sh`. A model wrote it, as the stricter form of [an older script](loosened-tests.md).

**How it shows.** A model's file grows each month, and is small again at the year's end. With no `--check`, the job ends with 70 and names that flag. Nothing is lost.

**Why it stayed open in 0.6.0.** A program that ignores a failed write renames its stump too, and exits with 0. GROMACS [does just that](gromacs-stump-has-trailer.md). To trust the rename would save such a stump over the whole sets. To trust only growth would not help the last file, and would pass a stump that is longer than the one before. So the user must say what a whole file is like.

**Built, and undone.** `judgeVersion` took a rename as proof, and compared no sizes. The script then passed, and so did 15 others with a fixed name, none of which had a stump without a check. So `renamed-stump-is-not-saved.sh` was written. With the change, its file of 53,248 bytes in place of 100,000 became the newest checkpoint, with status 0. The two scripts make the same calls, and the present refusal loses nothing.

**Fix.** The user is [asked before the launch](../declaring-a-watched-start.md), and not after the work. The script now expects that refusal, and then status 0 at the first run with the flag.
