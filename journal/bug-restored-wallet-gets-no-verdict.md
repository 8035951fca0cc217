# A wallet that lost its store gets no verdict beside a sealed zone

**Open. Found by** the simulation, in 1 of the 400 seeds from 7,100,000: `./nereid simulate --trace --seed 7100385`.

**How it shows.** A zone is destroyed with two of its watchtowers, and sealed. A wallet of another zone then gets a corrupt disk. Its next payment has no
verdict 40 s after the heal, which breaks P4. The run reports no other violation.

**Cause.** Not established. The likely one is that [a new store now waits](bug-silent-watchtowers-taken-for-lost.md) for that zone's watchtowers.

**Test.** `SimulationTest.givesARestoredWalletAVerdictBesideAZoneWithoutTwoWatchtowers`, which is expected to fail. Any change to the servers can alter the
seed's run, so a pass does not show a fix.
