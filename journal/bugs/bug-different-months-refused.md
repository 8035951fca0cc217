# A payout took dates of different months for one date

**Found by** a model-run tester of exits, on real processes. It was a consequence of [reading month names in every language](bug-localized-date-paid-again.md).

**Symptom.** `payouts` refused `1 May 2027` after `1 Mar 2027` as a near-duplicate, and paid no row of the file.

**Cause.** `mar` is May in another language, and any shared reading counted.

**Fix.** A second table lists the names that share a reading although one language uses them for different months. Two references with such names are compared in the seven languages of
`SpreadsheetValues` alone. Preferring those languages' reading of a word would have left Czech and Croatian dates refused.

**Test.** `NearDuplicatesTest.distinguishesTheMonthsOfEveryLocale`.

**Cost.** A rewrite between two languages is missed if a third uses both of its names for different months. The stored keys are unchanged. As in dceecdca, `out` and `okt`, and `mar` and `maa`,
stay refused: each pair is one month in two of the seven languages.
