# Exit code 1, which means `abandoned`, for money that moved

**Found by** a model-run tester of the wallet. A model-run review found the same mistake with code 5.

**How it showed.** `status` of a final payment exited with 1 while another command had the wallet open. So did `payouts` on a full disk after
1,200 paid rows, and `pay --receipt` after "Final". `payouts` exited with 5, "paid nothing", after paying rows.

**Cause.** Every exception gave 1, and `payouts` took the highest code of its rows.

**Fix.** The commands that report a payment, and the launcher, exit with 6 on an error. Once `payouts` has begun to pay, an error or an unsent
row gives 4. Beside a spender, `status` looks the payment up with a temporary store, and says `unknown` where it would say `abandoned`.

**Test.** `WalletCommandsIT.noFailureIsReportedAsAbandoned`. That class's assertions of 1 for errors now expect 6.

**Cost.** A script that took 1 for any error must also handle 6. A JVM that cannot start still exits with 1, before it has read anything.
