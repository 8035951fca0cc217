# `--qr-file` replaced any PNG

**Found by** a model-run tester of the wallet.

**How it showed.** `invoice --qr-file logo.png` overwrote the logo.

**Cause.** An earlier output was recognized by the PNG signature alone.

**Fix.** The image must decode as an invoice's code.

**Test.** `WalletCommandsIT.outputReplacesNoOtherImageAndNoOtherPayoutsResults`.
