# One reference stopped all credits of a LATIN1 database

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** With a PostgreSQL database in LATIN1, a payment of 0.01 with a Chinese reference ended every term, also after a restart.

**Cause.** The reference was a parameter of the invoice lookup and part of the event's body, and PostgreSQL could not convert it.

**Fix.** Event bodies escape everything but ASCII. The lookup skips a reference that the database cannot store, since no invoice has it. A request
with such text gets 400. Refusing these databases was simpler, but would have locked out those in use.

**Test.** `MerchantFaultsIT.textThatTheDatabaseCannotEncodeStopsNoCredit`.

**Cost.** In a database that is not UTF8, one query for each reference that is not ASCII.
