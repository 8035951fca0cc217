package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.testkit.load.TraceWorkload.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
class TraceReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "offset_us,sender,recipient,amount\n0,0,1,250\n1500,2,0,1234567\n",
        "\ufeffoffset_us;sender;recipient;amount\r\n0;0;1;250,00\r\n;;;\r\n1500;2;0;1.234.567",
        "Trace of Monday\n\nOffset US\tSender\tRecipient\tAmount\n0\t0\t1\t250\n\n1500\t2\t0\t1234567\n",
        "sep=,\n\"amount\",note,\"sender\",recipient,offset_us\n250.0,\"a,b\",0,1,0\n\"1,234,567\",, 2 ,0,1500\n"
      })
  void readsEveryWayOfSavingTheSameRows(String content) throws IOException {
    assertThat(readRows(content))
        .containsExactly(new Row(0, 0, 1, 250), new Row(1_500, 2, 0, 1_234_567));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0,0,1,1.000    | line 3: amount is '1.000'
          0,0,1,"1,234"  | line 3: amount is '1,234'
          0,0,1,1,234    | line 3: the row has a value after the last column
          0,0,1,2.5      | line 3: amount is '2.5'
          0,0,1,1.23E+11 | line 3: amount is '1.23E+11'
          0,0,1,0        | line 3: amount is '0'
          0,0,1          | line 3: amount is ''
          -1,0,1,5       | line 3: offset_us is '-1'
          0,3,1,5        | line 3: sender is '3', expected an integer from 0 to 2
          0,1,1,5        | line 3: recipient is 1, which is also the sender
          0,0,1,"5       | not valid CSV
          """)
  void namesTheLineAndTheValueOfABadRow(String row, String expectedMessage) {
    assertThatThrownBy(() -> readRows("offset_us,sender,recipient,amount\n\n" + row + "\n"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsAFileWithoutTheHeader() {
    assertThatThrownBy(() -> readRows("0,0,1,5\n")).hasMessageContaining("has no header");
  }

  @Test
  void keepsOneSendersRowsInOrderDespiteTheirOffsets() {
    List<Row> rows = List.of(new Row(9, 0, 1, 1), new Row(3, 0, 1, 1), new Row(5, 1, 0, 1));

    assertThat(new TraceWorkload(rows, 1, 2).iteratePayments(Shard.ALL))
        .toIterable()
        .extracting(Payment::index)
        .containsExactly(2L, 0L, 1L);
  }

  private List<Row> readRows(String content) throws IOException {
    return TraceReader.readRows(Files.writeString(directory.resolve("trace.csv"), content), 3);
  }
}
