# `kedge drain --wait` waited for ever for a checkpoint that lacked its log entry

Script: `unlogged-lone-blocks-drain-wait`. A model that tested the core under load and faults found it.

**How it showed.** Step 10 went through the store, which took its manifest and refused the log's entry. Step 20 was committed, the agents restarted, and step 20 became durable. `kedge drain --wait` never ended.

**Cause.** A new epoch takes such a checkpoint in as one that only the store can save. No drain took it, since it was older than the newest durable one. It would also have held up every later save through the store.

**Fix.** It takes its turn with the pins. Its files are in the store already, so that is quick.

**Test.** The script.

**Cost.** None that is known.
