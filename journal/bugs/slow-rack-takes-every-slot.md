# A rack with a slow path took every slot of the store

Script: `test/privileged/stalls/slow-rack-takes-every-slot.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A rack with a slow path to the store takes every slot. A drain that its partners could do in 2 s is half done after 75 s, with status OK. With default slots and racks of 32, it took 58 and 62 s.

**Cause.** A hedge needed a free slot.

**Fix.** A stream that lags before it is half done gives its own slot to another holder. The last slot also goes to another domain than the rest, since a stream lags only beside a faster one.

**Cost.** What the slow stream had written is written again.
