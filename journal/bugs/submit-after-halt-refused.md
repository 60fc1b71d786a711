# A job that is submitted just after a halt is refused

Script: `test/e2e/launch/submit-after-halt-refused.sh`. A model found it.

**How it showed.** `kedge halt` returns at once. A job that starts during the old one's last drain is refused, with the advice to run `kedge halt`. The old job then stops, so the campaign stands still while its status is OK.

**Cause.** Only a leg or a successor waits for a run that is stopping.

**Fix.** Every `kedge run` waits for a holder that has been halted or whose ranks have been advised to stop, for as long as its drain moves. It also waits for the last agents of a job that Slurm has ended. If they do not leave, it stops with 75, and is requeued or tells the user.

**Cost.** The new allocation idles during that drain, where it used to end.
