# A job on racks of uneven size stopped saving

**Found by** a model that tested large and long jobs.

**How it showed.** With six nodes in one rack and two in another, each with more disk than the manual asks for, two checkpoints
were saved and every later one was skipped. With nine and one, none was saved.

**Cause.** The small rack takes all of the large one's copies. The nodes never gave up a kept checkpoint for room, even a durable
one, and the store stood in for the second domain only if there was no other.

**Fix.** After a shortage, the nodes drop their copies of what the store has. If the partners cannot hold even one checkpoint, the
run saves through the store. See [the design](../silence-and-room.md).

**Tests.** `room_test.go` in the coordinator, and the script, also with `RACKS="9 1"`.

**Cost.** Each run skips once before room is made. A checkpoint that the nodes have given up is restored from the store, which is
slower.
