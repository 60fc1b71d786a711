# `kedge files save` vouched for directories that did not continue the job

Scripts: files-save-earlier-step, files-save-into-other-store and files-start-over. A model that tested the connectors found the first two, and the third was a known issue.

**How it showed.** Step 30 pushed out step 9000. One ensemble member's directory pushed out another's checkpoints. A launch that restored nothing began at day 0, and pushed out a month.

**Cause.** A save passed `KEDGE_REPLACE` whenever its note had the newest checkpoint's ID and step. That switched off the leader's check of steps, every store counts IDs alike, and the note outlived the directory's contents.

**Fix.** The note also names the store and the launch. Another store or an earlier step is refused. A save with no `--step`, in a launch that has not restored, holds the checkpoint before it, and so does the first save after a note of 0.3.0. Refusing those would stop scripts that work today.

A save of an unchanged directory under a later step is still accepted. It stores the same bytes again, and some ranks' directories rightly never change.

**Test.** The three scripts, and `TestTheNotesOfRelease030AreRead`.

**Cost.** One pin after the upgrade, and one for each launch that neither restores nor gives steps. A moved store needs one `kedge files restore`.

## Outside `kedge run` and Slurm

Script: files-start-over-by-hand, which failed before this. There nothing named the launch, so all launches passed for one, and a script that began again pushed out the old work.
The launch is now the process that runs the command, known by its ID and its start time. That errs towards a pin. The session and the process group were considered, but two starts of a script can share either.

A model that tested this found files-save-pins-every-round. Under `mpirun` each command has a new parent, so the manual's loop pinned every checkpoint, though it had restored.
The next rule gave up telling launches apart under a launcher. [files-start-over-under-launcher.md](files-start-over-under-launcher.md) has the one that replaced it.
