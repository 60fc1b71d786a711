# slow-rack-takes-every-slot

Script: `test/privileged/stalls/slow-rack-takes-every-slot.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A rack with a slow path to the store takes every slot. A drain that its partners could do in 2 s is half done after 75 s, with status OK. With default slots and racks of 32, it took 58 and 62 s.

**Cause,** by the finder's reading. A hedge needs a free slot (control/coordinator/storework/bundles.go:36).

**Fix.** None has been tried yet, and the script is expected to fail.
