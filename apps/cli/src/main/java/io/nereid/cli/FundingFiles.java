package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.merchant.PayoutFile;
import io.nereid.client.merchant.PayoutRow;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.protocol.ledger.LedgerHead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads and checks the files of {@code operator fund}, with one file's rows in memory. */
record FundingFiles(List<Path> files, Amounts amounts, LedgerHead head) {
  private static final String REFERENCE = "fund";

  record Totals(long depositCount, Int128 total) {}

  /** Fails at the first row that the ledger would reject, or would take for an earlier one. */
  Totals checkFiles() throws IOException {
    long depositCount = 0;
    Int128 total = Int128.ZERO;
    List<long[]> fingerprintsByFile = new ArrayList<>();
    for (Path file : files) {
      List<PayoutRow> rows = readRows(file);
      for (PayoutRow row : rows) {
        checkRow(file, row);
        long fingerprint = computeFingerprint(row);
        for (int index = 0; index < fingerprintsByFile.size(); index++) {
          if (Arrays.binarySearch(fingerprintsByFile.get(index), fingerprint) >= 0) {
            requireAbsent(file, row, files.get(index));
          }
        }
        total = total.add(row.payment().amount());
      }
      depositCount += rows.size();
      fingerprintsByFile.add(
          rows.stream().mapToLong(FundingFiles::computeFingerprint).sorted().toArray());
    }
    return new Totals(depositCount, total);
  }

  List<DepositBatch.Item> readItems(Path file) throws IOException {
    return readRows(file).stream().map(FundingFiles::toItem).toList();
  }

  private List<PayoutRow> readRows(Path file) throws IOException {
    return PayoutFile.read(
        file,
        new PayoutFile.Options(
            amounts, Amounts.DecimalSeparator.UNKNOWN, StandardCharsets.UTF_8, REFERENCE));
  }

  private void checkRow(Path file, PayoutRow row) {
    Address recipient = row.payment().recipient();
    if (!row.payment().reference().equals(REFERENCE)) {
      throw new CommandException(
          "%s: line %d repeats recipient %s or has a reference, expected one row without a reference for each recipient"
              .formatted(file, row.line(), recipient));
    } else if (recipient.zone() >= head.summary().zones().size()
        || head.getZone(recipient.zone()).isSealed()) {
      throw new CommandException(
          "%s: line %d: zone %d of recipient %s is sealed or does not exist"
              .formatted(file, row.line(), recipient.zone(), recipient));
    } else if (!recipient.key().isValid()) {
      throw new CommandException(
          "%s: line %d: recipient %s is not a valid Ed25519 key"
              .formatted(file, row.line(), recipient));
    }
  }

  /** A batch deposits once for each recipient and amount, so a second row would pay nothing. */
  private void requireAbsent(Path file, PayoutRow row, Path earlierFile) throws IOException {
    for (PayoutRow earlier : readRows(earlierFile)) {
      if (toItem(earlier).equals(toItem(row))) {
        throw new CommandException(
            "%s: line %d repeats line %d of %s, expected each recipient and amount once"
                .formatted(file, row.line(), earlier.line(), earlierFile));
      }
    }
  }

  private static long computeFingerprint(PayoutRow row) {
    Address recipient = row.payment().recipient();
    return ByteBuffer.wrap(recipient.key().toBytes()).getLong()
        + ((long) recipient.zone() << 48)
        + row.payment().amount();
  }

  private static DepositBatch.Item toItem(PayoutRow row) {
    return new DepositBatch.Item(row.payment().recipient(), row.payment().amount());
  }
}
