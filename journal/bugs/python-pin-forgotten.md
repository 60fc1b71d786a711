# A pin that Python refused was not remembered

Script: python-pin-forgotten. A model that tested the clients and connectors found it.

**How it showed.** `checkpoint(10, pin=True)` raised for an array that had been rebound, and `kedge run` later exited with 0.

**Cause.** The binding made a plain `kedge_skip`, which has no step and no flags.

**Fix.** It calls `kedge_skip_call`, which has both.

**Test.** The script, which fails on 0.3.0. **Cost.** None.
