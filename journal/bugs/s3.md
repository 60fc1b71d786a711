# Faults that a bucket could bring

A model foresaw these while it built [the S3 backend](../s3.md), whose entry has the accounts.

| Script | The fault that it would show |
|---|---|
| `s3-commands`, `s3-rehearse` | A command leans on the store being a directory. |
| `s3-lost-answers` | A writer takes its own repeated write for another's. |
| `s3-ignores-conditions` | Two leaders can both write the log. |
| `s3-expiry` | Agents keep an expired token, or show it. |
| `s3-lost-key` | Checkpoints go with the key's file, or a reader of the bucket controls the agents. |
| `s3-two-keys` | Agents with different keys form two clusters. |
| `s3-other-address` | A new address for the server drops what only the nodes have. |
| `s3-remote-shell`, `s3-in-slurm` | A secret is on a command line. |
| `s3-unfinished-uploads` | A killed agent's upload stays for as long as a pin does. The first design had this fault. |

With each guard taken out, the scripts for lost answers, conditions, expiry, two keys, another address and the remote shell failed.
