# python-pin-forgotten

Script: `libraries/python-pin-forgotten`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3. (The unreported site in CAUSES-edges.md, group 8.)
- Promise: P13c, R2.
- For users: a pin that the Python binding refuses is not remembered as missed, so kedge run exits with 0.
- How it showed: checkpoint(10, pin=True) after `u = u + 1` raised InvalidError, the program mended the region and finished, and the exit status was 0. The same refusal from the C library gives 11.
- Cause: client/python/kedge/_client.py:196 calls kedge_skip, which has no step and no flags.
- Fix: report the problem with kedge_refuse, and make the real kedge_checkpoint call with its step and flags.
