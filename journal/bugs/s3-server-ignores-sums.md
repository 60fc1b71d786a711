# Bytes that changed on their way to a bucket were called durable

Script: `test/privileged/stalls/s3-server-ignores-sums.sh`. A model saw it by reading, and another showed it on the real programs.

**How it showed.** A gateway dropped each write's sums, and changed one byte in a small bundle, a part of a large one, and a manifest. The checkpoint was called durable, and `kedge verify` found all three damaged.

**Cause.** Kedge tests whether a server checks CRC32C. If it does not, Kedge sent MD5, and took it on trust that this is checked.

**Fix.** The tag in a server's answer is usually the MD5 of what it got. If a tag has that form and differs, Kedge writes one byte with a wrong sum. A server that refuses it checks sums, and only encrypts its tags. One that takes it, and tags it with its true MD5, has got other bytes than were sent, so the write is repeated. An object that stays wrong is deleted.

**Other ways.** To refuse such a server would stop jobs that work today. To read every object back would double a drain's traffic.

**Not covered.** A server that ignores both sums, and whose tags are no MD5, gives no evidence. Only TLS, TCP's own sum and `kedge verify` guard that.

**Cost.** One more request in each process, on a bucket that encrypts its tags.

**Elsewhere.** The lead was that an abandoned try might send memory that has been used again. Pages are lent only to a server that has refused a wrong CRC32C, which `TestAServerThatMayIgnoreSumsNeverSeesReusedMemory` shows. Copies between nodes are checked by their receiver.
