# Overload outlasts its cause, and four scenarios miss their limits

**Open, without a test in CI. Found by** benchmark runs, and by a model-run tester of overload, who ran each scenario once on 8 cores of a busy machine.

| Scenario | Result at dceecdca |
| --- | --- |
| `overload --seed 77112` | Goodput was 71% of capacity against 80%, and p99 after the load was 975 ms against 488 |
| `hot-zone --seed 77101` | The neighbours' p99 was 326 ms against 100 |
| `slow-server --seed 77111 --servers 3` | p99 was 237 ms against 75, while a watchtower's syncs were slow |
| `slow-watchtower --seed 77104 --servers 3` | The first round's read p90 was 196 ms against 100 |

None broke P1 to P5. In cluster benchmarks, latency stayed high for 20 to 40 s after an overload.

**Cause.** Not established. [A throttled hot merchant](bug-hot-merchant-stays-throttled.md) may explain a part, and its fix may change `hot-zone`.

**Next.** Run the four on an idle machine, and measure the watchtowers' backlog of decoded blocks.
