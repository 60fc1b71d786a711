# Decoding a chunk before it is stored

A drain hashed a chunk, compressed it, and called the result durable. A fault in the codec, or a flipped bit in its output,
would first have shown at a cold restore, after the nodes' copies had gone.

- A round trip inside `codec.Encode` needs no caller to change. But it compares with its input and not with the hash, and has
  no way to report.
- A check in the bundle's writer would run under the drain's lock, on one core.
- Chosen: `Index.Pack` encodes, then decodes and hashes with the function that a restore uses. The writer takes only what
  `Pack` returns. A chunk that fails is stored raw, checked again and logged, so a fault in the codec costs room and not the drain.

On one smooth 2 MiB field of doubles, three runs at load average 84: `Encode` took 7.4-8.8 ms, and `Pack` 11.2-14.5 ms.
