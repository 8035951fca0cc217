# A large zone's titles could not be exported

**Found by.** A model-run reading of the bounds of a title list.

**Symptom.** `nereid operator export-titles` could not read the list of a zone with over about 390,000 channels, although `max_channels` is 1,000,000.

**Cause.** The SDK rejects any response above 64 MiB.

**Fix.** That one request accepts 512 MiB.

**Test.** `TitleExportTest`.

**Cost.** The command holds the whole list in memory. A gateway passes on at most 256 MiB, which is about 1,500,000 channels; the command does not use gateways.
