# Signature provider and validity rule

## Problem

Two zones, their watchtowers and the ledger all verify the sender's signature. If one accepts a signature that another
rejects, a transfer is signed on one side and can never be credited on the other, which blocks the link. Ed25519 libraries
disagree on small-order points, non-canonical encodings and the cofactor. Verification is also the largest CPU cost of a payment.

## Options

Microseconds per operation on 230-byte messages: one thread, the best of five runs of 2,000, on a shared 32-vCPU AMD EPYC
(Zen 5) virtual machine with Temurin 25.0.3. The provider's verification took 33 to 80 µs in other runs, depending on other load.

| Library | Derive key | Sign | Verify | Equation |
| --- | --- | --- | --- | --- |
| Amazon Corretto Crypto Provider 2.5.0 (native) | 12.2 | 15.6 | 49.0 | cofactorless; accepts the identity key |
| BouncyCastle 1.87 | 27.6 | 34.5 | 77.5 | cofactored |
| JDK 25 SunEC (from an earlier survey) | | 942 | 961 | cofactorless |

A new key plus one signature took 21-24 µs on one thread, and 28 µs on each of eight threads.

## Decision

The rule is in the Javadoc of `Ed25519`, and `test-vectors/ed25519.json` pins it with 90 constructed cases.

- **Cofactored equation.** A batch equation multiplies each signature by a random coefficient, which cancels a torsion
  component with probability up to 1/2. Only the cofactored equation gives the same result singly and in a batch.
- **Canonical A, R and S**, so that a key has one address and a third party cannot derive a second valid signature.
- **No small-order A.** Anyone can sign any message under such a key.
- **Small-order R is valid, and so are mixed-order A and R.** Producing them takes the private key, and its holder can already
  make any number of signatures by varying the nonce. Rejecting mixed order would cost a scalar multiplication per point.

`Encodings` checks the bytes before any library sees them. Corretto runs first: a signature that satisfies the cofactorless
equation also satisfies the cofactored one. BouncyCastle decides what Corretto rejects, and does everything where the native
library does not load (the jar holds only the linux-x86_64 build). Secret keys are handled only by these two libraries.

## Costs and surprises

- A forged signature runs through both libraries: 128 µs against 49. Batches avoid this; see `batch-verification.md`.
- Checking that a key is on the curve takes 7.1 µs, as much as a verification in a large batch. `isWellFormedPublicKey` checks
  only the bytes, in about 0.03 µs. A recipient key that is off the curve is no worse than one whose private key is lost.
- Corretto registers its Ed25519 `KeyFactory` only if a system property is set before it initializes.
- JCA cannot derive a public key from a private key. Deriving it with BouncyCastle would add 28 µs to each signer, so
  `CorrettoProvider` calls a public method of a package-private Corretto class by reflection. An upgrade that removes it
  fails at start-up and in every test.
- Loading Corretto takes 0.4 s, and 1.2-1.4 s of CPU time with JIT compilation. With the jar signatures removed from the
  class path it took 0.24-0.28 s and 0.8-1.0 s. The build leaves the jars as published.
