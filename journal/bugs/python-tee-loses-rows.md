# A Python buffer over the program's own stream is never flushed

Script: `test/e2e/python/python-tee-loses-rows.sh`. A model found it, as a tester.

**How it shows.** A model writes through `TextIOWrapper(BufferedWriter(Tee(file)))`, where `Tee` is its own class and has `fileno`. After one kill, every saved row is missing, with status 0. Release 0.6.0 was right. So is a model that makes those layers before it has an output, since the one search finds them.

**Cause.** Kedge hears of a buffer when that asks a known file whether it is writable, and here it asks the `Tee`. The descriptor is not refused, since the file under the `Tee` is known.

**Why it is open.** A fix was written that replaced `__new__` of `io.RawIOBase` and `io.BufferedIOBase`, and put Kedge's `writable` into each such stream. It was given up untested. It would reach every socket's and compressor's file, `bz2` asks `writable` at each write, and each such call lists the young objects.
