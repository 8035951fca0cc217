# Transport: threads, TLS and dead connections

## Problem

At 48 zones, 148 JVMs may share one machine, each with up to 150 peers, and a link carries about
nine small messages a second. Fixed costs therefore dominate: handshakes in a cold JVM, resident
memory, and wake-ups per message. A healed partition and a restarted peer must also take effect well
inside the time that a failover is allowed.

All figures are from throwaway programs on loopback, on a shared 32-core virtual machine with JDK 25
and a load average of 10 to 15. Trust the ratios.

## Threads

One Netty thread owns a node's logic and its sockets, so a message crosses no queue between threads.
Writes are flushed by one task behind those already queued. A separate I/O thread was not built or
measured. HTTP costs the server 14-15 µs of that thread per request (1,000-byte response, 64
connections, no TLS; 62,000-67,000 requests/s) and the client as much, so one loop cannot carry a hot
zone in single requests: that is what the batch route is for.

The price is that HTTP competes with Raft for the thread. Each connection's raw input passes a gate
with a shared budget of 4 ms per loop iteration ([more under a backlog](bugs-found-by-chaos.md#new-connections-waited-for-seconds-behind-a-flood-partly-fixed)); the rest waits in arrival order. The gate is before
TLS and the parser, so handshakes count too. Netty's default lets queued tasks run for a whole second
between polls; it is set to 2 ms.

## TLS provider

One cold JVM dials 150 peers with mutual TLS 1.3 and P-256 certificates, then exchanges 200-byte
messages with them. Three alternating runs each; CPU includes the compiler threads.

| | JDK | BoringSSL |
| --- | --- | --- |
| CPU to create the loop and the contexts, s | 2.3-2.5 | 1.1-1.4 |
| CPU for 150 handshakes, s | 4.2-5.7 | 2.2-2.8 |
| Loop CPU per message sent and received, warm, µs | 12.4-15.1 | 12.6-17.6 |
| RSS after the handshakes, MiB | 161-165 | 143 |
| RSS after 190,000 messages, MiB | 223-242 | 164-168 |

The expected difference on small records did not appear. BoringSSL was chosen for the handshakes and
the memory, and the JDK is the fallback.

Half of the remaining Java samples were in certificate path validation, which Netty leaves to the
JDK. Giving PKIX the native provider that Ed25519 has already loaded cut the 150 handshakes from
2.3-2.5 s to 1.5-1.9 s of CPU, and RSS from 146-150 to 125-128 MiB (four alternating runs).

## Dead connections

After a silent partition, TCP's retransmission backoff can keep a connection mute for as long again.
Three options were rejected without a measurement:

- Periodic heartbeats cost traffic on thousands of idle connections. [A probe every 5 s](peer-routes.md) was added later.
- `TCP_USER_TIMEOUT` needs the native transport, and sees nothing behind a proxy.
- Closing on a timeout discards messages whenever a peer merely pauses, and starts a handshake
  storm exactly when a machine is overloaded.

Instead, a receiver sends an empty frame only if it has not replied to data within 400 ms. After 1.2 s
without any byte, the sender dials again but keeps using the old connection until the new handshake
completes. Attempts overlap every second, so one that began during the partition does not block the
next. A refused connection is retried every 50 ms while messages wait.

| Event | Until the first delivery, ms |
| --- | --- |
| A restarted peer listens again (5 runs, warm JVM) | 19-55 |
| A partition of 0.1 to 4.4 s heals (5 runs, through a proxy that discards bytes) | 101-712 |

Partitions by real packet loss were not measured.

## Start-up

A replica served after 1.9 s, and had used 5.9-6.1 s of CPU and 187-196 MiB eight seconds later.

| Change | Result | Adopted |
| --- | --- | --- |
| `-XX:TrimNativeHeapInterval` | 181 MiB in one run, within the noise | No |
| A class-data archive, with that option | Serves after 1.1 s; 4.1 s of CPU | Later ([start-up](start-up.md)) |
| `-XX:+AutoCreateSharedArchive` for the CLI | 0.68-0.84 s became 0.45-0.48 s; the first run took 1.6 s | No |
| `-XX:+UseTransparentHugePages` | At 5,000 payments/s in 2 zones, p99 of 67 and 123 ms against 80 and 114 ms, at a load average of 31 to 42: inconclusive | No |

The collector settings in `JvmOptions` follow from reasoning, not from a comparison.

## Orphans

A node could watch its launcher's pid, but a paused node watches nothing. The launcher instead keeps
a shell that holds the current pids and kills them when its pipe closes, which the kernel does even
after SIGKILL.

## A half-closed connection lost its request

`NettyHttpTest.rejectsInvalidRequestWithJsonError` failed once on a busy machine, with an empty response. The input budget had held the connection's
last bytes for the next iteration. Netty read the client's FIN meanwhile, closed the socket and dropped them. The server now allows half closure, and
closes once the held input has had its turn. `answersAHalfClosedConnectionWhoseInputAwaitsItsTurn` fails without that.
