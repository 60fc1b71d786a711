# Missed pins were forgotten

**Found by** a model that tested large and long jobs (`missed-pins-forgotten`), and by another in
`reused-run-hides-missed-pin`.

**How it showed.** Of 92 skipped pins, Kedge listed 64. Once those were taken again it reported none. In the second script, a miss
was hidden by an older one of a run with the same ID.

**Cause.** The list stopped at its limit without saying so, and told its entries apart by the run's ID and the call's number
alone.

**Fix.** The entry after the limit stands for all later ones, and only `kedge unpin --missed` closes it. Keeping the newest in its
place would not do, since taking the listed steps again would still leave those between. Entries also carry the run's number.

**Tests.** Both scripts.

**Cost.** Two new fields. A job that has missed more than 64 pins needs `kedge unpin --missed`, even if it takes all of them
again.
