# A Python buffer over the program's own stream is never flushed

Script: `test/e2e/python/python-tee-loses-rows.sh`. A model found it, as a tester.

**How it shows.** A model writes through `TextIOWrapper(BufferedWriter(Tee(file)))`, where `Tee` is its own class and has `fileno`. After one kill, every saved row is missing, with status 0. Release 0.6.0 was right. So is a model that makes those layers before it has an output, since the one search finds them.

**Cause.** Kedge hears of a buffer when that asks a known file whether it is writable, and here it asks the `Tee`. The descriptor is not refused, since the file under the `Tee` is known.

**Fix.** Kedge wraps `writable` in each subclass of `io.IOBase`, and hears of later ones through `__init_subclass__`. The wrapper looks for the new buffer only if the stream's descriptor is a known file's. The file under such a stream may have a buffer too, so a save flushes once for each stack of layers. `test_flush.py` has one stream, two, and a class that is defined later.

**What was given up.** A first fix replaced `__new__`, and put Kedge's `writable` into each stream. It would reach every socket's and compressor's file, `bz2` asks `writable` at each write, and each such call lists the young objects. So the classes of those packages are left alone.

**What is left.** A stream that is no `io.IOBase`, or whose `fileno` does not give the file's descriptor when the buffer is made, counts as a buffer of the program's own.
