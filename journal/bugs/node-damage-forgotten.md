# node-damage-forgotten

Script: `node-damage-forgotten`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** `kedge verify` found a bad copy while the other holder was paused. In the next allocation the checkpoint was called safe,
nothing was mended, and the loss of one rack lost it.

**Cause.** Only the agent's memory held the finding.

**Fix.** Beside a damaged file the agent syncs an empty one, whose name ends in `.damaged`, and `Mount` reports what is so marked. One
goroutine keeps the marks in step with the reports, so a mark that a sick disk refuses is written later, and one is lifted when a second
check finds the copy good. A rename was the other option. It would change a path that readers are using, and would hide the file's good
chunks from release 0.3.0.

**Tests.** The script, and `TestAMarkLastsUntilItIsLiftedOrItsFileGoes`.

**Cost.** A node's directory can hold a new kind of file. The mark follows the report by one sync, and a crash in that moment forgets it.
