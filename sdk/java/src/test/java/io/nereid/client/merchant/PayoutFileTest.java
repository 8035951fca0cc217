package io.nereid.client.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.Amounts;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayoutFileTest {
  private static final Address FIRST =
      new Address(0, new SigningKey(new Hash(1, 0, 0, 0)).getPublicKey());
  private static final Address SECOND =
      new Address(1, new SigningKey(new Hash(2, 0, 0, 0)).getPublicKey());

  @TempDir Path directory;
  private Genesis.Currency currency = new Genesis.Currency("EUR", 2);

  private List<Payment> readPayments(String content, String batchName) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("payouts.csv"),
            content.replace("@1", FIRST.toString()).replace("@2", SECOND.toString()));
    Amounts amounts = new Amounts(currency);
    return PayoutFile.read(
            file,
            new PayoutFile.Options(
                amounts, Amounts.DecimalSeparator.UNKNOWN, StandardCharsets.UTF_8, batchName))
        .stream()
        .map(PayoutRow::payment)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "recipient,amount,reference\n@1,1234.50,a\n@2,7,b",
        "\uFEFFRecipient;Amount (EUR);Reference\r\n@1;1.234,50;a\r\n@2;7,00;b\r\n;;\r\n",
        "sep=;\nJanuary payouts\n\nName;REF;Payee address;Amount\n\"Doe; J\";a;@1;1 234,5\n\nRoe;b;@2;7 EUR\nTotal;;;1241,50",
        "to\tamount\treference\tcurrency\r @1 \t\u20ac1,234.50\t a \teur\r@2\t7\tb\tEUR\r",
        "ALL STAFF, in EUR\nrecipient,Amount (\u20ac),reference,Currency code,name\n@1,1234.50,a,EUR,USD\n@2,7,b,\u20ac,Bob",
        "Paid in May, in euros\nrecipient,amount,reference,currency,name\n@1,1234.50,a,Euro,Mark\n@2,7,b,euros,Mark",
        "\"recipient\", \"amount\", \"reference\",\n@1, \"1,234.50\", a,\n@2, 7, b,\n"
      })
  void readsFileAsSpreadsheetsSaveIt(String content) throws IOException {
    assertThat(readPayments(content, null))
        .containsExactly(new Payment(FIRST, 123_450, "a"), new Payment(SECOND, 700, "b"));
  }

  @Test
  void readsBothUnicodeFormsOfAReferenceAsOne() throws IOException {
    assertThat(readPayments("recipient,amount,reference\n@1,1,caf\u00e9\n@2,1,cafe\u0301", null))
        .extracting(Payment::reference)
        .containsExactly("caf\u00e9", "caf\u00e9");
  }

  @Test
  void keepsANoBreakSpaceInsideAReference() throws IOException {
    assertThat(readPayments("recipient,amount,reference\n@1,1,\u00a0no\u00a012\u00a0", null))
        .containsExactly(new Payment(FIRST, 100, "no\u00a012"));
  }

  @Test
  void readsTitlesThatNameThePayerAndTheOwnCurrency() throws IOException {
    String titles = "Payer:,@2\nCurrency: euro\nAmounts in euros only.\nPaid from: @2, on 5 May\n";
    assertThat(readPayments(titles + "amount,recipient,reference\n1,@1,a", null))
        .containsExactly(new Payment(FIRST, 100, "a"));
  }

  @Test
  void readsResultsWithADecimalPointWhateverTheOption() throws IOException {
    Amounts amounts = new Amounts(new Genesis.Currency("KWD", 3));
    PayoutRow row = new PayoutRow(2, new Payment(FIRST, 12_500, "a"));
    StringWriter results = new StringWriter();
    PayoutRun.writeCsv(
        List.of(new PayoutRun.RowResult(row, PaymentResult.Status.NOT_SENT, false, null, "")),
        amounts,
        results);

    assertThat(
            PayoutFile.read(
                Files.writeString(directory.resolve("results.csv"), results.toString()),
                new PayoutFile.Options(
                    amounts, Amounts.DecimalSeparator.COMMA, StandardCharsets.UTF_8, null)))
        .extracting(PayoutRow::payment)
        .containsExactly(row.payment());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "recipient,amount,reference,note/@1,1250,750,a      # the amount is '1250' or '1250,750'",
        "recipient,amount,reference,note/@1,1,250.750,a     # the amount is '1' or '1,250.750'",
        "Amounts in fils/recipient,amount,reference/@1,25,a # line 1 says 'fils'",
        "All amounts in mills/recipient,amount,ref/@1,25,a  # line 1 says 'mills'",
        "recipient,amount,unit,reference/@1,25,baisa,a      # line 2: unit is 'baisa'"
      })
  void rejectsFileOfThreeDecimals(String lines, String expectedMessage) {
    currency = new Genesis.Currency("KWD", 3);
    assertThatThrownBy(() -> readPayments(lines.replace('/', '\n'), null))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\u5186", " yen", " jpy", " Japanese yen", " kr.", ".-", "  JPY", " JPY."})
  void rejectsSplitAmountWithAUnit(String unit) {
    currency = new Genesis.Currency("JPY", 0);
    assertThatThrownBy(() -> readPayments("recipient,amount,note\n@1,1,234" + unit, "bonus"))
        .hasMessageContaining("the amount is '1' or '1,234" + unit + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12a", "12\u6708", "451 rent"})
  void readsANumberWithOtherTextAfterAWholeAmount(String reference) throws IOException {
    currency = new Genesis.Currency("JPY", 0);
    assertThat(readPayments("recipient,amount,reference,note\n@1,500," + reference + ",x", null))
        .containsExactly(new Payment(FIRST, 500, reference));
  }

  @ParameterizedTest
  @CsvSource({"JPY, 0, 5000", "EUR, 2, 500000"})
  void readsThousandsInEditedResultsByTheOption(String code, int decimals, long expected)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("results.csv"),
            String.join(";", PayoutRun.RESULT_HEADINGS)
                + "\n2;%s;5.000;salary;not_sent;false;;".formatted(FIRST));
    Amounts amounts = new Amounts(new Genesis.Currency(code, decimals));

    assertThat(
            PayoutFile.read(
                file,
                new PayoutFile.Options(
                    amounts, Amounts.DecimalSeparator.COMMA, StandardCharsets.UTF_8, null)))
        .extracting(PayoutRow::payment)
        .containsExactly(new Payment(FIRST, expected, "salary"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\0b", "\u001b[31ma\u001b[0m"})
  void rejectsReferenceWithAControlCharacter(String reference) {
    assertThatThrownBy(() -> readPayments("recipient,amount,reference\n@1,5," + reference, null))
        .hasMessageContaining("line 2: reference has the control character");
  }

  @Test
  void ambiguousAmountNamesASpellingForEachReading() throws IOException {
    currency = new Genesis.Currency("KWD", 3);
    assertThatThrownBy(() -> readPayments("recipient,amount,reference\n@1,12.250,a", null))
        .hasMessageContaining("write 12250 for thousands, or 12.2500 for decimals");
    assertThat(readPayments("recipient,amount,reference\n@1,12.2500,a", null))
        .containsExactly(new Payment(FIRST, 12_250, "a"));
  }

  @Test
  void readsANumberAfterThreeDecimalsByTheSeparator() throws IOException {
    Amounts amounts = new Amounts(new Genesis.Currency("KWD", 3));
    Path file =
        Files.writeString(
            directory.resolve("payouts.csv"),
            "recipient,amount,reference,note\n" + FIRST + ",12.125,101,taxi");
    Function<Amounts.DecimalSeparator, PayoutFile.Options> createOptions =
        separator -> new PayoutFile.Options(amounts, separator, StandardCharsets.UTF_8, null);

    assertThat(PayoutFile.read(file, createOptions.apply(Amounts.DecimalSeparator.POINT)))
        .extracting(PayoutRow::payment)
        .containsExactly(new Payment(FIRST, 12_125, "101"));
    assertThatThrownBy(
            () -> PayoutFile.read(file, createOptions.apply(Amounts.DecimalSeparator.UNKNOWN)))
        .hasMessageContaining("amount '12.125' is ambiguous");
    assertThatThrownBy(
            () -> PayoutFile.read(file, createOptions.apply(Amounts.DecimalSeparator.COMMA)))
        .hasMessageContaining("the amount is '12.125' or '12.125,101'");
  }

  @Test
  void readsANumberAfterAWholeAmountOnlyIfTheRowHasOneMeaning() throws IOException {
    String content = "recipient,amount,reference\n@1,20,451";
    assertThat(readPayments(content, null)).containsExactly(new Payment(FIRST, 2_000, "451"));
    assertThatThrownBy(() -> readPayments(content, "jan"))
        .hasMessageContaining("line 2: the amount is '20' or '20,451'");
  }

  @Test
  void derivesReferencesFromBatchName() throws IOException {
    assertThat(readPayments("recipient,amount\n@1,1\n@2,2\n@1,3", "jan"))
        .extracting(Payment::reference)
        .containsExactly("jan", "jan", "jan/2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      value = {
        "recipient;amount;reference/@1;1,234;a            # line 2: amount '1,234' is ambiguous",
        "recipient,amount,reference/@1,1,234.50,a         # line 2: the row has 4 cells",
        "recipient,amount,reference/@1,1,a//@1,2,a        # line 4: line 2 has the same recipient",
        "recipient,amount,reference/nrd1x,1,a             # line 2: address is 'nrd1x'",
        "recipient,amount,reference/@1,-5,a               # line 2: amount is '-5'",
        "recipient,amount,reference/@1,5,1.23457E+15      # rounded by a spreadsheet",
        "recipient,amount,reference/@1,1.00125E+03,a      # rounded by a spreadsheet",
        "recipient,amount,reference/,USD,                 # recipient is empty",
        "recipient,amount,reference,currency/@1,5,a,USD   # currency is 'USD'",
        "recipient,amount,reference/@1,5,a/Total,6,       # the total is 6.00 EUR",
        "recipient,amount,amount,reference/@1,5,6,a       # more than one column could be the amount",
        "recipient,amount,reference,note/@1,1,234.50,a,   # the amount is '1' or '1,234.50'",
        "recipient,amount,reference,note/@1,1,234.50,a    # the amount is '1' or '1,234.50'",
        "recipient,amount,reference,note/@1,20,451,rent   # line 2: the amount is '20' or '20,451'",
        "recipient,amount,reference,note/@1,20,45,rent    # line 2: the amount is '20' or '20,45'",
        "recipient,reference,amount,note/@1,rent,20,451   # line 2: the amount is '20' or '20,451'",
        "recipient,amount,reference,/@1,12,50,a           # the amount is '12' or '12,50'",
        "recipient,amount,reference,note/@1,1,234,a/@2,5,b # line 2: the amount is '1' or '1,234'",
        "recipient,name,id,amount,reference,note/@1,Doe, J,7,5,a,/@2,Roe,8,5,b, # line 2: the row has 7 cells",
        "recipient,amount,Currency code,reference/@1,5,JPY,a # line 2: Currency code is 'JPY'",
        "recipient,amount,ref,sourceCurrency,targetCurrency/@1,5,a,EUR,JPY # targetCurrency is 'JPY'",
        "recipient,amount,Devise,reference/@1,5,CHF,a     # line 2: Devise is 'CHF'",
        "recipient,Amount ($),reference/@1,5,a            # has the unit '$'",
        "recipient,Amount (000),reference/@1,5,a          # has the unit '000'",
        "Salaries in JPY/recipient,amount,reference/@1,5,a # line 1 says 'JPY'",
        "Amounts in cents/recipient,amount,reference/@1,5,a # line 1 says 'cents'",
        "Paid in US dollars/recipient,amount,reference/@1,5,a # line 1 says 'US dollars'",
        "Amounts in jpy/recipient,amount,reference/@1,5,a # line 1 says 'jpy'",
        "recipient,amount,unit,reference/@1,5,cents,a     # line 2: unit is 'cents'",
        "recipient,amount,in,reference/@1,5,usd,a         # line 2: in is 'usd'",
        "recipient,amount,paid in,reference/@1,5,Yen,a    # line 2: paid in is 'Yen'",
        "Currency: Japanese yen/recipient,amount,reference/@1,5,a # line 1 says 'Japanese yen'",
        "currency,usd/recipient,amount,reference/@1,5,a   # line 1 says 'usd'",
        "Currency: Bitcoin/recipient,amount,reference/@1,5,a # line 1 says 'Bitcoin'",
        "Salaries (cents)/recipient,amount,reference/@1,5,a # line 1 says 'cents'",
        "Unit: cents/recipient,amount,reference/@1,5,a    # line 1 says 'cents'",
        "recipient,amount,unit,reference/@1,5,JPY,a/@2,5,-,b # line 2: unit is 'JPY'",
        "recipient,amount,unit,reference/@1,5,-,a/@2,5,yen,b # line 3: unit is 'yen'",
        "recipient,amount,note,reference/@1,5,late,a/@2,5,JPY,b # line 3: note is 'JPY'",
        "recipient,amount,ref,currency/@1,5,a,/Total,5,,USD # line 3: currency is 'USD'",
        "5,a,@1/amount,reference,recipient/5,b,@2         # line 1 is a payout above the header",
        "@1,5,bonus:2/recipient,amount,reference/@2,5,a   # line 1 is a payout above the header",
        "Q1/5,\"a/b\",@1/amount,ref,recipient/5,b,@2      # line 3 is a payout above the header",
        "recipient,amount,reference/@1,5,+49-151          # with its result",
        "recipient,amount,reference/@1,5,Err:502          # is a spreadsheet's error value",
        "recipient,amount,reference/@1,5,M\ufffdrz        # U+FFFD",
        "recipient,amount/@1,5                            # no 'reference' column",
        "@1,5,a/recipient,amount,reference/@2,5,a         # no header row",
        "recipient,amount,reference                       # row count is 0"
      })
  void rejectsFileAndNamesCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readPayments(lines.replace('/', '\n'), null))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(expectedMessage);
  }
}
