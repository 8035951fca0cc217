package io.nereid.watchtower.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A bucket of an S3-compatible server, addressed by path. It contacts only the configured endpoint,
 * and has no default for it or for the credentials.
 */
public final class S3ObjectStore implements ObjectStore {
  /** The content of a watchtower's {@code archive.json}. */
  public record Settings(
      String endpoint, String region, String bucket, String accessKey, String secretKey) {
    public Settings {
      if (!endpoint.matches("https?://[^/?#@\\s]+/?")) {
        throw new MalformedException(
            "endpoint is '" + endpoint + "', expected http(s)://host[:port]");
      }
      if (!bucket.matches("[a-z0-9][a-z0-9.-]{2,62}")) {
        throw new MalformedException(
            "bucket is '"
                + bucket
                + "', expected 3 to 63 lowercase letters, digits, dots or hyphens");
      }
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
      return "bucket " + bucket + " at " + endpoint;
    }
  }

  private final Settings settings;
  private final Client client;

  /** Without a queue, so that nested calls of {@link #readAll} cannot wait for each other. */
  private final Executor readThreads =
      new ThreadPoolExecutor(
          0,
          WatchtowerLimits.MAX_BUCKET_READ_THREADS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("archive-", 0).daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  public S3ObjectStore(Settings settings) {
    this.settings = settings;
    this.client =
        Client.s3()
            .region(settings.region)
            .accessKey(settings.accessKey)
            .secretKey(settings.secretKey)
            .baseUrlFactory((_, _) -> settings.endpoint)
            .httpClient(new BoundedHttpClient())
            .readTimeout(WatchtowerLimits.BUCKET_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .retryMaxAttempts(WatchtowerLimits.MAX_BUCKET_ATTEMPTS)
            .retryException(failure -> !(failure instanceof InterruptedIOException))
            .build();
  }

  @Override
  public void putObject(String key, byte[] content) {
    Request request =
        client
            .path(settings.bucket, key)
            .method(HttpMethod.PUT)
            .requestBody(content)
            .header("Content-Type", "application/octet-stream")
            .readTimeout(
                WatchtowerLimits.BUCKET_WRITE_TIMEOUT_SECONDS
                    + content.length / WatchtowerLimits.MIN_BUCKET_BYTES_PER_SECOND,
                TimeUnit.SECONDS);
    callServer("write " + key, request::responseAsBytes);
  }

  @Override
  public byte[] readRange(String key, long offset, int length) {
    Request request =
        client
            .path(settings.bucket, key)
            .header("Range", "bytes=" + offset + "-" + (offset + length - 1))
            .readTimeout(
                WatchtowerLimits.BUCKET_TIMEOUT_SECONDS
                    + length / WatchtowerLimits.MIN_BUCKET_BYTES_PER_SECOND,
                TimeUnit.SECONDS);
    Response response = callServer("read " + key, request::response);
    int status = response.statusCode();
    if (status == 206 && response.content().length == length) {
      return response.content();
    }
    String message =
        "a read of %d bytes at offset %d of %s in %s returned status %d and %d bytes"
            .formatted(length, offset, key, this, status, response.content().length);
    // A missing bucket, or a proxy without its route, answers 404 too.
    boolean isKeyMissing =
        status == 404 && response.contentUtf8().contains("<Code>NoSuchKey</Code>");
    throw status == 206 || status == 416 || isKeyMissing
        ? new CorruptDataException(message)
        : new UncheckedIOException(message, new IOException(message));
  }

  @Override
  public List<String> listNames(String directory) {
    return callServer("list " + directory, () -> listPages(directory + "/"));
  }

  @Override
  public void deleteObject(String key) {
    callServer(
        "delete " + key,
        client.path(settings.bucket, key).method(HttpMethod.DELETE)::responseAsBytes);
  }

  @Override
  public <E, T> List<T> readAll(List<E> inputs, Function<E, T> reader) {
    List<CompletableFuture<T>> results =
        inputs.stream()
            .map(input -> CompletableFuture.supplyAsync(() -> reader.apply(input), readThreads))
            .toList();
    try {
      // Also after a failure, no reader may outlive the call.
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private List<String> listPages(String prefix) {
    List<String> names = new ArrayList<>();
    XmlElement page = null;
    do {
      Request request =
          client.path(settings.bucket).query("list-type", "2").query("prefix", prefix);
      if (page != null) {
        request.query("continuation-token", page.content("NextContinuationToken"));
      }
      page = request.responseAsXml();
      for (XmlElement object : page.childrenWithName("Contents")) {
        names.add(object.content("Key").substring(prefix.length()));
      }
    } while (Boolean.parseBoolean(page.content("IsTruncated")));
    return names;
  }

  /**
   * The client's exceptions for a status, a connection and a malformed body have no common type.
   */
  private <T> T callServer(String operation, Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      throw new UncheckedIOException(
          "cannot "
              + operation
              + " in "
              + this
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e),
          new IOException(e));
    }
  }

  @Override
  public String toString() {
    return settings.toString();
  }
}
