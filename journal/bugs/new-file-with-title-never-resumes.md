# A model that needs a new file of --output, and begins it as it began the first, never resumes

Script: `test/privileged/outputs/new-file-with-title-never-resumes.sh`.

**Found by** a model that tested a fix.

**Class.** PROMISE. The trigger is plain: any resume of a model that opens its file after the restore with `"x"` or `status='new'`, and writes a title or a large frame first.

**Promise.** outputs.md: Kedge makes `NAME.kedge-bare` itself, "at the cost of one launch", for a model that exits with an error on finding the header.

**How it shows.** A trajectory's frames each begin with `ITEM: TIMESTEP`, and have over 1 MiB. The primed launch fails since its file exists. The next, unprimed, is refused for having "written the header again", and is told to run again. These two alternate until the job gives up with 70, and no launch ever saves. Only making `NAME.kedge-bare` by hand, as the end of the message says, gets it going. An unattended job thus ends at its first crash.

**Cause.** `refuse_second_header` in client/c/outputs/primer.c deletes the link that `suspect_primer` made, and nothing remembers that this has happened before.

**It is a regression** from 58ad6693. Release 0.5.0 resumes at once, with the right file.

**Fix.** A first line that comes again anywhere in the saved rows is no header, so a trajectory with two frames gets no primer. For a title, the refusal now leaves a sign that the primer is being tried again. A second failure then ends the priming for good.

**Cost** (reasoned). A restore reads an output with a header once more. A model that needs a new file and writes a title to each loses three launches, once. That used up the default `--max-failures`, which [has been fixed](new-titled-file-stops-job.md). To accept the title after the first failure would give a second header to any model that exits with an error before its first row. `NAME.kedge-bare` spares those launches.

**Test.** `new-file-with-title-never-resumes.sh`, which failed before the fix.

**Since 0.6.0.** [A seed](../seeding-a-launchs-file.md) has replaced the primer, and Kedge no longer guesses that a failure came from it. The job prints the command that makes `NAME.kedge-bare`. The script runs that command as printed, and then asks for the same rows as before.
