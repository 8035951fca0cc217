package io.nereid.client.merchant;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.client.HistoryEntry;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Int128;
import java.io.Writer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationFeature;

/** A statement as one JSON object: the heading's fields, {@code rows}, then {@code closing}. */
public final class JsonStatementSink implements Statement.Sink {
  record Row(@JsonUnwrapped HistoryEntry entry, Int128 balance) {}

  private final JsonGenerator json;

  /** The caller closes {@code out}. */
  public JsonStatementSink(Writer out) {
    this.json =
        Json.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(out);
  }

  @Override
  public void writeHeading(Statement.Heading heading) {
    json.writeStartObject()
        .writePOJOProperty("address", heading.address())
        .writePOJOProperty("currency", heading.currency())
        .writeStringProperty("from", heading.from())
        .writePOJOProperty("to", heading.to())
        .writePOJOProperty("opening", heading.opening())
        .writeArrayPropertyStart("rows");
  }

  @Override
  public void writeRow(HistoryEntry entry, Int128 balance) {
    json.writePOJO(new Row(entry, balance));
  }

  @Override
  public void writeClosing(Statement.Summary summary) {
    json.writeEndArray()
        .writePOJOProperty("closing", summary.closing())
        .writePOJOProperty("row_count", summary.rowCount())
        .writeEndObject()
        .writeRaw('\n')
        .flush();
  }
}
