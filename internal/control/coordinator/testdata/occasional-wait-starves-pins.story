# The job saves faster than the store drains, and waits for the store at every fifth checkpoint.
# Those waits overtake the pin's drain only once.
tasks 30s
agents A a b
launch
save 1
save 2 pin
for 1 5 save $1; save $2; save $3; save $4; save $5 durable
events durable
> 15 2 25 35 45 55
