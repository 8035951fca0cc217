# The Solvency page called an audit of no zones balanced

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** With two of three servers down it showed "Balanced" and "Verified in this browser" for 0 of 4 zones, although `nereid audit` rejected the
proof.

**Cause.** Both labels depended only on the partial verification.

**Fix.** They need the complete one, and a current cut.

**Test.** `zone-servers.test.ts`, "an audit that proves no zone is not called balanced".

**Cost.** A proof that is incomplete is verified twice.
