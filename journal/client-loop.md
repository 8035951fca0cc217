# A second loop for a replica's clients

## The question for separate machines

How busy is a leader's loop without its clients' work, and which round interval then gives the lowest latency? Loopback has neither a packet's cost nor a round trip.
