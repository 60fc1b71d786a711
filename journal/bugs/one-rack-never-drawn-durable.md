# On one rack, no checkpoint was drawn as durable

Script: `test/privileged/store/one-rack-never-drawn-durable.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** The timeline had no durable marks, though `kedge list` had them.

**Cause.** Such a checkpoint is drained before it is saved, and the chart dropped events that came before "saved".

**Fix.** It looks the events up by ID, in any order.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0.

**Cost.** None.

**Elsewhere.** The other charts take each event alone.
