# Peers on networks with faults

**Problem.** A model-run tester put each process of 38d83f2c in its own network namespace, and added faults that loopback does not have. Its scripts showed the faults below.
The results are one run each, on 6 to 8 cores of a machine at a load average of 60 to 130. The figures before a fix are the tester's.

## DNS

Lookups ran in the pool that syncs use. With a site lost and DNS silent, the dials to that site filled its 64 threads, and a healthy zone stopped for 8 s in every 30.

| Change | Result |
| --- | --- |
| One lookup at a time for each name, on its own thread. Peers keep their last addresses | At most 4 threads in that pool. But after 33 s the zone stopped until the end of the run |
| Every name of the topology is looked up at the start and each minute | The zone went on. In this run's logs the preferred replica took over during the outage, which is the likely cause of the earlier stop: it had never dialled the watchtowers for blocks. Its first release took 240 ms, and 7 payments timed out, probably since the client needed DNS for more connections |
| A stale address is tried after 20 ms instead of 250 | No payment took over 36 ms during the outage. The zone had no handover in that run, so the gain of this change is not measured |

Netty's asynchronous resolver was not tried: it adds to the SDK's 10 MB, and ignores `nsswitch.conf`. HTTP clients use no stale address, since a webhook's host may have no certificate.

## Several addresses

Only the first address of a name was used. Attempts now overlap every 250 ms, as in RFC 8305, and each dial starts at the next address, since a paused host still accepts connections. With one of two gateways killed, `wallet pay` took 1.6 s.

## Idle connections and large packets

A firewall that forgot idle flows made a failover take 4.4 s, and `status` passed while large packets to the watchtowers were dropped. One probe serves both: every 5 s each end sends a frame of one full segment, at most 9,000 bytes, and an unanswered one starts a new dial as any message does.

- TCP keep-alive would not pass a proxy, and an empty heartbeat would not reveal an MTU.
- The cost is about 300 bytes a second for each connection and direction on Ethernet. Under such a fault, the probe also stalls a connection whose messages are all small.
- With flows forgotten after 10 s, no payment took over 2 s at a failover. The gateways' new heartbeat to followers was in that run too; `NettyNetworkTest` shows the probe alone.
- With packets over 1,400 bytes dropped at the watchtowers of an idle network, `status` failed at its second call, 10 s later, because the leader did not hear them. Where handshakes still pass, three stalls in a row fail `peer_stalling`; that was tested only through a proxy.

## A slow link

At 10 Mbit/s an empty replica received 143 MB for 4.4 MB of its snapshot, because fixed timeouts repeated requests whose answers were in flight. Snapshots have since been compressed and made rarer, so these runs set `min_log_bytes` to 8 MiB.

| Change | Received | Stored | Time |
| --- | --- | --- | --- |
| A chunk is requested again only after 20 ticks in which the leader's offers arrived. They queue behind a reply | 65 MB: 11.6 for the snapshot of 11.3, and 50 of the journal's blocks | 12.9 MB | 54 s |
| Block downloads double their failover delay if the first watchtower still answers first (42aba08a) | 68 MB | 13.1 MB | 58 s |
| Instead, a download waits while the transport holds a growing part of a message from that watchtower | 18 MB, with a snapshot of 9.1 | 16.7 MB | 17 s |

The adaptive delay passed its simulation, which has no shared bandwidth, and gained nothing on the real link. Its first version also took a partition for a slow link. The price of the last rule is that a watchtower that sends slowly can hold a download for 30 s.

## Broken routes

A leader that no gateway reached kept leading, and one broken route between two leaders refused their payments. The existing handover already compared a readiness, so the routes became its low bits: (1 + gateways) × (1 + other leaders).
Both scripts then had at least 90% of their payments final in the last 20 s of the partition. In the simulation a handover takes under 7 s, or 9 if one direction fails.

- Relaying through followers would need a second path for every link and gateway message, and was not built.
- Counting all replicas of other groups would move leaders for routes that no payment uses.
- Both ends see a broken route. If both moved, they could swap servers, so the lower group waits 4 s longer.
- A leader's routes expire after 5 s and a follower's after 2.5, and a follower reports its lowest score of the last four. So a shared outage and its end cause no election.
- The handover hid the fault from `status`, so replicas now report how many gateways they hear.

## The transport's cost

All messages of one loop pass to a peer already left as one write. In a profile of a zone server at full size, the transport had 9% of the Java samples and 0.6% of the allocated bytes, most of them the received payloads.
In a local benchmark of 6 zones at 1,000 payments a second, a server sent 1,673 messages in 1,672 data segments and 480 bare acknowledgements. Under `strace` it made 1,302 `sendto` calls and no `writev` in 4 s, in which it sent about 1,500 messages.
So packets fall only with the number of frames, and the write path was left as it is. At full size, between a gateway and the servers, 18% of the packets were bare acknowledgements. Setting `TCP_QUICKACK` to 0 again after each delayed one might save some; it was not tried.
