package io.nereid.runtime.netty;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the header lines of a request while they arrive. A line of a few bytes takes over 100 in
 * the heap, so a limit on their bytes is not enough.
 */
record LimitedHeaders(DefaultHttpHeadersFactory factory) implements HttpHeadersFactory {
  @Override
  public HttpHeaders newHeaders() {
    AtomicInteger lineCount = new AtomicInteger();
    return factory
        .withNameValidator(
            name -> {
              factory.getNameValidator().validateName(name);
              if (lineCount.incrementAndGet() > HttpLimits.MAX_FIELDS) {
                throw new TooLongHttpHeaderException(
                    "more than " + HttpLimits.MAX_FIELDS + " header lines");
              }
            })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return factory.newEmptyHeaders();
  }
}
