# The store's file of a pin is damaged, and the job saves on while it is written again.
# The nodes have the only good copies, so they must keep them until that has ended.
agents A a b c
launch
save 1 pin durable
rot 1
tasks 2m
start-kedge verify
await damage
for 2 4 save $
pass 10s
holders 1
> a b

tasks 1s
pass 1m
holders 1
> none
kedge verify 1
kedge rollback 1
launch
> restored 1
