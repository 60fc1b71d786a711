# With two racks, a lossy one was never blamed

Script: `test/privileged/stalls/two-racks-one-lossy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** At 20% loss, about 10 checkpoints are saved in place of 250, with status OK and enough spares in the healthy rack.

**Cause.** With two domains there are no other paths (control/fitness/survey.go:210).

**Fix.** If just two domains have soundings, and most nodes of both score 5 or more on the paths between them, the smaller is called sick. Any paths within a domain must be four times better. The verdict names both ends, since nothing shows which is at fault.
A cut does without the rack that has fewer ranks. Here that could put most voters behind the lossy link, so size comes first.

The verdict alone would not help, as every second copy must still cross that link. So while all nodes outside one domain lose packets, each checkpoint also goes to the store, and is saved by whichever way is first. That is the path that a sick disk already took.
In the script, 40 saves then took 25 s. The unit test that asked for no verdict with two racks now asks for this one, and for none at a loss of 1%.

**Test.** The script, which failed before the fix.

**Cost.** A loss all over a site of two racks can cost one useless relaunch. The store gets more checkpoints while the link is sick.
