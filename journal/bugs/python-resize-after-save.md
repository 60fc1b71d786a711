# python-resize-after-save

Script: `test/privileged/bindings/python-resize-after-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, where copy-on-write is allowed.

**How it showed.** `x.resize(n)` after a save raises ValueError and ends the job, though the manual says "you may resize them".

**Cause.** Under copy-on-write the client holds each array until it is copied, and NumPy resizes no array that has another reference, even a weak one. Without the reference, the resize or a `del` would void the snapshot.

**Fix.** Python takes plain copies unless the program or `KEDGE_SNAPSHOT` asks for `cow`. To copy only the arrays that own their memory would not do, since a view holds its owner.

**Cost.** Where copy-on-write was allowed, a Python save now pauses for a copy. [An earlier measure](../python-by-value.md#the-pause) gave 13.6 ms against 2.5 ms, for 96 MiB a rank.
