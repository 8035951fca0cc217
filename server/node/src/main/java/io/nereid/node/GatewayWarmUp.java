package io.nereid.node;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a gateway's code until it is compiled, with connections to its own listener and a sample
 * payment that goes nowhere. A cold gateway serves a fraction of its share of the load for seconds.
 */
final class GatewayWarmUp {
  private static final int VISIT_COUNT = 2_000;
  private static final int PARALLEL_VISITS = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final String url;
  private final NettyEventLoop loop;
  private final Supplier<NettyHttpClient> clientFactory;
  private final List<Record> samples = createSamples();
  private final Runnable onDone;
  private int visitCount;
  private boolean isDone;

  private GatewayWarmUp(String url, ClientConfig network, NettyEventLoop loop, Runnable onDone) {
    this.url = url;
    this.loop = loop;
    this.clientFactory =
        NettyHttpClient.createIsolatedFactory(loop, network.caCertificate(), Runnable::run);
    this.onDone = onDone;
  }

  static void start(
      String url, ClientConfig network, Consumer<Throwable> failureHandler, Runnable onDone) {
    NettyEventLoop loop = NettyEventLoop.start("warm-up", 1, failureHandler);
    loop.execute(
        () -> {
          GatewayWarmUp warmUp = new GatewayWarmUp(url, network, loop, onDone);
          loop.schedule(TIMEOUT, warmUp::finish);
          for (int i = 0; i < PARALLEL_VISITS; i++) {
            warmUp.startVisit();
          }
        });
  }

  private void startVisit() {
    if (isDone || ++visitCount > VISIT_COUNT) {
      finish();
      return;
    }
    samples.forEach(sample -> transcode(sample.getClass(), sample));
    NettyHttpClient client = clientFactory.get();
    client.fetch(
        url,
        HttpRequest.ofGet("/v1/time"),
        TIMEOUT,
        _ -> {
          client.close();
          startVisit();
        },
        _ -> finish());
  }

  private void finish() {
    if (!isDone) {
      isDone = true;
      onDone.run();
      loop.close();
    }
  }

  private static <T> void transcode(Class<T> type, Object sample) {
    Codec<T> codec = Codec.of(type);
    byte[] binary = codec.encode(type.cast(sample));
    codec.decode(binary);
    byte[] json = JsonTranscoder.transcode(type, new Decoder(binary));
    if (type == Submission.class) {
      Json.decode(json, type);
    }
  }

  private static List<Record> createSamples() {
    SigningKey key = new SigningKey(Hash.ZERO);
    Address channel = new Address(0, key.getPublicKey());
    Totals totals = new Totals(Int128.of(1), Int128.of(1), Int128.of(1));
    StateOpening opening = new StateOpening(totals, Hash.ZERO);
    SignedTransfer transfer =
        SignedTransfer.sign(
            Transfer.create(
                Hash.ZERO,
                channel,
                new Address(1, key.getPublicKey()),
                1,
                1,
                Hash.ZERO,
                1,
                "sample",
                opening),
            key);
    Inclusion inclusion =
        new Inclusion(
            new SignedHeader(
                new BlockHeader(Hash.ZERO, 0, 0, 1, Hash.ZERO, 1, 1, 1, 2, Hash.ZERO, Hash.ZERO),
                transfer.signature()),
            0,
            List.of(Hash.ZERO));
    DebitEvidence debit = new DebitEvidence(transfer, 1, inclusion);
    Countersignature credit = new Countersignature(Hash.ZERO, inclusion);
    CreditState creditState =
        new CreditState(
            channel, Hash.ZERO, 1, new CreditOpening(1, Hash.ZERO, 1, totals, Hash.ZERO));
    return List.of(
        new Submission(transfer, opening),
        new ChannelView(channel, 1, Hash.ZERO, 1, Hash.ZERO, totals, Int128.of(1), false, 1, 1),
        new Outcome.Final(new Receipt(debit, credit)),
        new StatePage(List.of(StateRecord.ofFinal(new StateEvidence(debit, opening), credit)), 1),
        new CreditRecord(
            new CreditEvidence(creditState, inclusion), CreditRecord.Source.PAYMENT, debit));
  }
}
