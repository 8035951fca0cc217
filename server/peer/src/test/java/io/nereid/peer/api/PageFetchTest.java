package io.nereid.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageFetchTest implements ChainStream.Source {
  private static final ApiError ERROR = ApiError.of(ErrorCode.UNAVAILABLE, "scripted");

  private record PageRequest(long from, int limit, Reply<List<?>> reply) {
    void answer(int count) {
      if (count < 0) {
        reply.fail(ERROR);
      } else {
        reply.succeed(LongStream.range(from, from + count).boxed().toList());
      }
    }
  }

  private final List<PageRequest> requests = new ArrayList<>();
  private final List<Object> results = new ArrayList<>();

  /** A count of -1 is a failure. */
  @ParameterizedTest
  @CsvSource({"500, 500, 200, 1200", "500, 20, 200, 520", "500, -1, 200, 500", "-1, 500, 200, -1"})
  void joinsThePagesUpToTheFirstGap(
      int firstCount, int secondCount, int thirdCount, int expectedCount) {
    PageFetch.readRecords(
        this,
        7,
        1_200,
        new Reply<>() {
          @Override
          public void succeed(List<?> records) {
            results.add(records);
          }

          @Override
          public void fail(ApiError error) {
            results.add(error);
          }
        });
    assertThat(requests).extracting(PageRequest::limit).containsExactly(500, 500, 200);

    requests.get(2).answer(thirdCount);
    requests.get(0).answer(firstCount);
    requests.get(1).answer(secondCount);

    assertThat(results)
        .containsExactly(
            expectedCount < 0 ? ERROR : LongStream.range(7, 7 + expectedCount).boxed().toList());
  }

  @Override
  public void readPage(long from, int limit, Reply<List<?>> reply) {
    requests.add(new PageRequest(from, limit, reply));
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public void unsubscribe() {}
}
