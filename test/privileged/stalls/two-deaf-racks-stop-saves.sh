#!/bin/bash
# Five racks of three nodes. The leader's rack and the next answer the leader and send their own copies, but their ports for copies are cut.
# Wrong: some nodes have all their partners in those two, and so is the one that they then get. Nothing more is saved, and healthy racks are blamed.
# Right (faults.md): their copies go to another rack, and the job gets its pace back. With CONTROL=1 only the next rack is cut.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
job_on 3,3,3,3,3 0
# deafen RACK
deafen() {
  local ports
  ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['domain'] == 'rack$1')")
  nft "add rule ip t in ip daddr 127.0.$(($1 + 1)).1 tcp dport { $ports } drop; add rule ip t in ip saddr 127.0.$(($1 + 1)).1 tcp sport { $ports } drop" || no_setup "nft"
}
rack=$(leaders_rack)
deafen $(((rack + 1) % 5)); control || deafen "$rack"
saves 20 115 && right "20 more were saved"
tell
wrong "hardly anything has been saved"
