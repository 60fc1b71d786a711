# A job that is submitted just after a halt is refused

Script: `test/e2e/launch/submit-after-halt-refused.sh`, which is expected to fail. A model found it.

**How it shows.** `kedge halt` returns at once. A job that starts during the old one's last drain is refused, with the advice to run `kedge halt`. The old job then stops, so the campaign stands still while its status is OK.

**Cause.** Only a leg or a successor waits for a run that is stopping.

**Fix.** None has been tried yet. This one is proposed. Every `kedge run` waits for a holder that has been told to stop.
