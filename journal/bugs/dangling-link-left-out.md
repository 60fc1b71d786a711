# A link to nothing was left out of its set

Script: `review/dangling-link-left-out`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** A link in a set's directory, whose target did not exist, was not saved, and the restore moved it aside.

**Cause.** The listing followed each link, and took this one for a file that had gone.

**Fix.** A link that is found with no target is saved as a link. One whose target has gone since still keeps its set from being saved.

**Test.** The script.
