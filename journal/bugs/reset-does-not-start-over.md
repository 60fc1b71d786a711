# After a reset, a watched job went on from its old sets

Script: reset-does-not-start-over. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** Both `kedge reset` and the next run said that the job would start from the beginning. The program found its old restart files, and went on from them with new parameters.

**Cause.** A job with no checkpoint starts from the restart files that are there, and the messages did not allow for that.

**Fix.** The launch now names one of the files that it starts from, and says how to start over. Neither message claims a start from the beginning any more.
The files stay, since clearing the store is also how a user goes on from them, for example on another number of nodes. Nothing tells the two intentions apart.

**Test.** The script.

**Cost.** One more line in the log of a job that starts from an input set.
