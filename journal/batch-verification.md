# Batch verification

## Problem

Both zones of a payment verify the sender's signature, 1.7 times on average. At 35-60 µs each on the fastest library, that is
the largest CPU cost of a payment. No batch verifier was found on Maven Central. Ours must agree with single verification on
every input, and stay cheap under a flood of forged signatures.

All figures are from a shared 32-vCPU AMD EPYC (Zen 5, AVX-512) virtual machine with Temurin 25.0.3. Other load changed timings
by a factor of two, so scenarios ran in rotation, and a pair "a / b" is the 5th percentile and the median.

## Result

Microseconds per signature on 230-byte messages, with distinct keys unless stated. The AVX-512 columns are three consecutive
runs; the AVX2 column is a separate run with `-XX:UseAVX=2`.

    mvn -q -pl core/crypto test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED \
      -cp "crypto/target/classes:crypto/target/test-classes:$(cat crypto/target/classpath)" \
      io.nereid.crypto.VerificationBenchmark

| Scenario | Size | Run 1 | Run 2 | Run 3 | AVX2 |
| --- | --- | --- | --- | --- | --- |
| provider | 16 | 37.2 / 59.5 | 37.4 / 52.2 | 70.1 / 80.2 | 36.7 / 40.4 |
| provider, all forged | 16 | 115.8 / 191.6 | 120.6 / 170.4 | 160.3 / 199.7 | 113.7 / 127.5 |
| BouncyCastle | 16 | 78.5 / 132.2 | 82.5 / 116.2 | 93.9 / 120.4 | 76.4 / 85.9 |
| repeated key | 1 | 20.0 / 26.0 | 21.5 / 26.4 | 23.5 / 26.1 | 31.1 / 33.1 |
| distinct keys | 1 | 32.6 / 56.4 | 34.6 / 49.9 | 35.9 / 76.3 | 33.9 / 35.8 |
| distinct keys | 2 | 32.6 / 42.3 | 31.3 / 40.5 | 35.9 / 40.4 | 32.4 / 36.5 |
| distinct keys | 3 | 22.8 / 30.2 | 22.5 / 28.5 | 25.0 / 28.5 | 33.9 / 35.9 |
| distinct keys | 4 | 18.2 / 24.2 | 18.2 / 23.0 | 20.5 / 23.0 | 34.0 / 37.8 |
| distinct keys | 5 | 21.0 / 32.0 | 23.1 / 31.9 | 27.1 / 30.6 | 33.9 / 36.2 |
| distinct keys | 8 | 13.6 / 20.5 | 15.0 / 20.5 | 17.6 / 19.8 | 21.8 / 26.2 |
| distinct keys | 16 | 10.9 / 16.8 | 12.2 / 16.8 | 13.3 / 16.3 | 18.0 / 20.1 |
| distinct keys | 32 | 8.8 / 13.9 | 9.9 / 13.8 | 11.6 / 13.2 | 16.0 / 18.0 |
| distinct keys | 64 | 8.1 / 13.1 | 9.3 / 12.9 | 10.9 / 12.3 | 15.3 / 17.8 |
| distinct keys | 128 | 7.9 / 12.7 | 8.9 / 12.4 | 9.9 / 12.2 | 15.4 / 17.1 |
| distinct keys | 256 | 7.8 / 12.0 | 9.1 / 11.9 | 10.0 / 11.4 | 15.4 / 17.0 |
| distinct keys | 1024 | 7.8 / 11.9 | 9.0 / 11.7 | 10.1 / 11.4 | 15.5 / 16.9 |
| one forged | 16 | 17.3 / 27.3 | 19.1 / 26.6 | 22.2 / 25.1 | 25.6 / 28.6 |
| all forged | 16 | 23.3 / 36.5 | 25.3 / 35.2 | 27.5 / 33.4 | 45.7 / 51.9 |
| one forged | 128 | 9.5 / 14.1 | 10.4 / 14.2 | 11.9 / 13.6 | 18.5 / 20.6 |
| all forged | 128 | 20.3 / 30.6 | 22.8 / 30.0 | 25.0 / 29.2 | 43.7 / 47.3 |

The worst run had four benchmarks running at once: 9.0 / 22.0 µs at size 128, against 37.3 / 60.2 for the provider.

## Field arithmetic

Each lane holds a different field element. The Vector API has no 52-bit integer multiply-add and no high half of a 64-bit product.

| Representation | Vector operations per multiplication | Multiply, ns | Square, ns |
| --- | --- | --- | --- |
| 10 integer limbs, 32x32->64 products | about 250 | not built | not built |
| 12 double limbs, exact products | about 200, of which 155 need a multiplier | not built | not built |
| **6 double limbs, each product split by two FMAs** | about 185, spread over multipliers and adders | 18.0 / 26.5 | 14.0 / 20.7 |
| The same, with 16 carry additions moved to the FMA units | about 185 | 18.8 / 26.5 | 14.5 / 21.1 |
| 5 limbs: a wrapping 64-bit product for the low bits, an FMA for the high bits | about 135 | 19.6 / 21.9 | 14.6 / 16.7 |

The times are for 8 lanes and independent operands. The 5-limb kernel, which was timed but never tested for correctness, has a
17-19% better median. Kernels are about half of the total time, and it needs the 64-bit multiply and conversion of AVX-512DQ, so
the 6-limb kernel stayed: it runs unchanged on AVX2.

- Unrolling the multiplication's loop gained nothing, and raised C2's time from 0.35 s to 0.46 s.
- Aligning elements to 64 bytes left multiplication unchanged (17.6 against 18.0 ns), and improved squaring (19.6 to 14.2) and
  addition (10.8 to 7.5). It needs off-heap memory, and was not adopted.
- A squaring that depends on the previous one takes 26 ns through memory, so repeated squarings stay in registers.
- Only three methods use the Vector API. Each exceeds C2's inlining limit and passes no vector to a helper, so each is compiled
  once, without boxing.

## Algorithm by batch size

| Size (8 lanes) | Method | Why |
| --- | --- | --- |
| 1, new key | The provider | Splitting the scalars across lanes took 62 µs against 33, because of the key's table. |
| 1, repeated key | `CachedKeyVerifier` | With that table cached, 28 doublings remain. Zone and watchtower keys repeat. |
| 2 to 4 | `SmallBatchVerifier` | Half-length scalars and two lanes per signature halve the doublings. |
| 5 to 8 | `BatchVerifier`, one row | One exact equation in each lane. |
| 9 to 95 | `BatchVerifier`, up to 16 rows at a time | Straus's method with random coefficients; the rows share the doublings. |
| 96 and more | `BucketVerifier`, and `BatchVerifier` if that fails | Pippenger's method, below. The table above predates it. |

`BatchVerifier` never sums its lanes, so a failure identifies one column in eight. Its signatures are checked again with the exact equation.
There is no bisection: a batch of nothing but forgeries costs two passes, which is still less than the provider takes for valid ones.

## Pippenger's method

It was first rejected on paper, because each addition would write back a different bucket in each lane. That is avoidable. Each lane takes
one radix-256 digit position, sorts the points by that digit, and keeps one running sum, which it records as the digit falls. A signature
then needs 6 vector additions of affine points instead of 12 general ones, and no table. A batch adds 512 additions and about 250 doublings.

| Size | 96 | 128 | 256 | 512 | 1024 |
| --- | --- | --- | --- | --- | --- |
| Pippenger, µs a signature | 8.9 / 10.3 | 7.4 / 8.7 | 6.3 / 7.3 | 5.7 / 6.9 | 5.6 / 6.7 |
| Straus, in the same run | 8.8 / 10.2 | | 8.3 / 9.7 | | |

It has one equation, so a failure names no signature. The batch then goes to `BatchVerifier`, and so do the next 16 large batches, which
keeps a steady attack at the old cost: 10.4 / 11.9 µs with one forgery in 128, and 22.1 / 24.8 with nothing else.

Point decompression now squares in registers instead of interleaving two square roots, and scalars are reduced in place. These two were
not timed by themselves.

## Each change by itself

Versions ran in rotation in one JVM. These are medians in µs per signature, from three runs.

| Version | Size 8 | Size 128 | Kept |
| --- | --- | --- | --- |
| First version (commit d9c14fc) | 21.9, 22.1, 27.3 | 11.6, 12.2, 14.0 | |
| Scalars in 28-bit limbs instead of `BigInteger` | 20.8, 21.1, 26.0 | 11.0, 11.5, 13.6 | yes |
| Then table lookups by 8x8 vector transposition | 19.5, 20.0, 24.3 | 10.8, 11.6, 13.4 | no: 0-6% for a kernel that fits only 8 lanes |
| Then one kernel for the additions of a doubling | 18.7, 19.3, 22.9 | 10.9, 11.4, 13.4 | no: 0-6% for another kernel |

`SmallBatchVerifier`, measured in the same way, took size 2 from 53-56 to 39-41, size 3 from 51-55 to 28-29, and size 4 from
35-38 to 22-23.

## Roofline

In a batch of 128, a signature takes about 990 multiplications, 570 squarings and 440 addition pairs in its lane, which is 33,000
vector operations per signature. A C loop of independent FMAs and additions reached 7.0 operations per ns under the same load,
and the multiplication kernel 7.0 at the median and 10.3 at the 5th percentile. The floor is thus 3.2-4.7 µs plus 0.7 µs of SHA-512,
and the measured 8-12 µs is about twice that. In a profile of the first version at size 64, the kernels took 52%, table lookups
13%, and hashing and other JVM stubs 7%; most of the rest was scalar arithmetic and table stores.

The first estimate, 3.5 µs per signature, was wrong by a factor of two to three. It assumed 16 vector operations per ns, which
this machine never delivered, and it underestimated everything outside the kernels.

## Warm-up

An uncompiled multiplication takes 6 µs or more, so one uncompiled batch would take tens of milliseconds. `VectorWarmUp` calls
the three kernels directly, sleeps while C2 compiles them, and switches over only when a sample batch is correct and faster than
the provider.

- It takes about 1 s and 0.8-1.1 s of CPU time (1.5 s in one run), with G1, Serial and ZGC alike. Eight JVMs on two cores all
  finished within 4.3 s.
- The code around the kernels is compiled on use. Batches of 32 cost 50-190 µs per signature on a thread's first call, 30-70 µs
  on the next few, and are near their final speed after about 100 calls.
- With `-XX:TieredStopAtLevel=1` it gives up after 103 s and 3.7 s of CPU time, logs why, and the provider stays in use.

## Evidence of agreement

`VerifierTest` runs every implementation on the 90 edge cases and on seeded random batches with torsion components and flipped
bits (`-Dnereid.fuzz.seed`; seeds 1 to 4 passed). `FieldTest` and `ScalarsTest` compare with `BigInteger` at the limb bounds.
Six deliberate faults each failed `VerifierTest`: a cofactor of 4 in each of the three verifiers, constant coefficients, an ignored
curve check, and an accepted negative zero. The limb bounds are argued in `FieldKernels` and tested, but not machine-checked.
Nothing was measured on Intel or ARM processors; vectors of fewer than four doubles use the provider.
