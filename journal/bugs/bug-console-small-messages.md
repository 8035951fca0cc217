# Small faults in the messages of the console

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** Pay did nothing while another payment ran, and that payment then wiped the form. A long or reserved reference, a long description, the
faucet in an outage and an address in an unknown zone gave raw errors. "Further payments are not shown" appeared at exactly 16 matches. Negative
titles had no explanation.

**Cause.** Each case lacked its text, and the form was cleared whatever it held.

**Fix.** Each has its text, and a form that has changed is kept. A watchtower does not know whether a 17th match exists, so the text now says "may".

**Test.** `console.test.ts`, "the form explains a bad reference, and keeps what is typed during another payment". The other texts have no test.

**Cost.** None.
