# A restore undid an edit to a hard link's second name

Script: edited-import-relinks. A model that tested the operator's tools found it. It came with [the fix that keeps hard links](files-hard-links.md).

**How it showed.** An export has each name as a file of its own. The user edited the second and imported it, and `kedge files restore` replaced it with a link to the first.

**Cause.** The restore believed the saved tree over the files. For the same reason, it failed if a file had been removed from the export.

**Fix.** Two names are linked only if their bytes are alike, and a file that the checkpoint lacks is left out.

**Test.** The script, which now also removes a file and accepts no refusal. **Cost.** A restore reads each hard link's two names once more.
