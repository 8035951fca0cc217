# A payout reference that is a date in another language was paid again

**Found by** a model-run review of the code.

**How it showed.** `2027-01-05` and `5 stycznia 2027` were two payments, although a Polish spreadsheet turns one into the other.

**Cause.** Month names came from seven languages, and the pattern allowed no connecting words, as in `5 de enero de 2027`.

**Fix.** `LocalizedDates` translates the date first, with a table of the month names of Unicode CLDR. Asking the JDK for every locale would
slow each command that pays, and would change the stored keys with the JDK. Names that are a letter and a number, such as `M01`, are left out,
since `m-2027-01` is far more often an ordinary reference.

A model-run tester of the fix found `PAY-1` refused beside `PAY-2001`, and `ID-5` beside `AB-5`. Two references that are each a word and a number now
use the table only if one word begins the other. Another found `1-PAY` refused beside `1901-PAY`, so two numbers before one word do not use it if either exceeds a day's two digits.

**Test.** `NearDuplicatesTest.recognizesAMonthsNameInEveryLocale` formats dates with the JDK. No spreadsheet was run.

**Cost.** 38 KB in the SDK, and more refusals: `PAY-27` is a near-duplicate of a date in that month.
