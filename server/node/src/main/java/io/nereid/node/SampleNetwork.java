package io.nereid.node;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.watchtower.QueryTopics;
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
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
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
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The peers of a {@link GatewayWarmUp}'s gateway: a leader of zone 0 and watchtowers, which answer
 * with one sample payment. Nothing leaves the process. Owned by the event loop.
 */
final class SampleNetwork extends MultiplexedNetwork {
  static final SigningKey KEY = new SigningKey(Hash.ZERO);
  static final Address CHANNEL = new Address(0, KEY.getPublicKey());

  private static final NodeId LEADER = NodeId.ofReplica(0, 0);
  private static final Totals TOTALS =
      new Totals(Int128.of(1_000_000), Int128.of(250), Int128.of(0));
  private static final StateOpening OPENING = new StateOpening(TOTALS, Hash.ZERO);
  private static final int STATE_COUNT = 3;

  private final EventLoop loop;
  private final DebitEvidence debit = createDebit(STATE_COUNT);
  private final Countersignature countersignature =
      new Countersignature(Hash.ZERO, debit.inclusion());
  private final Bytes outcome =
      ZoneOperations.SUBMIT.encodeResult(new Outcome.Final(new Receipt(debit, countersignature)));
  private final Bytes view = encodeView();
  private final Bytes page = encodePage();
  private final Bytes credit = encodeCredit();
  private final Map<Long, Long> sequencesBySubscription = new HashMap<>();
  private long session;
  private long updateCount;
  private long noticeCount;

  SampleNetwork(EventLoop loop, NodeId gateway) {
    super(gateway);
    this.loop = loop;
  }

  static Submission createSubmission() {
    return new Submission(createDebit(1).transfer(), OPENING);
  }

  @Override
  protected void transmit(Route route, byte[] payload) {
    if (route.topicId() == QueryTopics.REQUESTS.id()) {
      long requestId = QueryTopics.REQUESTS.codec().decode(payload).requestId();
      respond(route, QueryTopics.RESPONSES, new QueryTopics.Response(requestId, page));
    } else if (route.topicId() == GatewayTopics.REQUESTS.id()
        && route.destination().equals(LEADER)) {
      respond(
          route, GatewayTopics.RESPONSES, answer(GatewayTopics.REQUESTS.codec().decode(payload)));
    }
  }

  private GatewayTopics.Responses answer(GatewayTopics.Requests requests) {
    List<GatewayTopics.Response> responses = new ArrayList<>();
    List<GatewayTopics.Event> events = new ArrayList<>();
    for (GatewayTopics.Request request : requests.items()) {
      switch (request) {
        case GatewayTopics.Update update -> applyUpdate(update, events);
        case GatewayTopics.LoadReport _ -> {}
        case GatewayTopics.Call call when call.operationId() == ZoneOperations.SUBMIT.id() -> {
          PaymentTrace trace = new PaymentTrace(1, 10, 100, 10, 1);
          responses.add(new GatewayTopics.Result(call.id(), List.of(), trace, outcome));
          sequencesBySubscription.replaceAll((_, sequence) -> sequence + 1);
          sequencesBySubscription.forEach(
              (id, sequence) -> events.add(new GatewayTopics.Event.Advanced(id, sequence, credit)));
        }
        case GatewayTopics.Call read ->
            responses.add(new GatewayTopics.Result(read.id(), List.of(), null, view));
      }
    }
    List<GatewayTopics.ZoneStatus> zones = List.of(new GatewayTopics.ZoneStatus(0, true));
    responses.add(new GatewayTopics.Notice(1, session, noticeCount++, updateCount, zones, events));
    return new GatewayTopics.Responses(responses);
  }

  private void applyUpdate(GatewayTopics.Update update, List<GatewayTopics.Event> events) {
    if (update.session() != session) {
      session = update.session();
      noticeCount = 0;
    }
    updateCount = update.index() + 1;
    update.removedIds().forEach(sequencesBySubscription::remove);
    for (GatewayTopics.Subscription added : update.added()) {
      sequencesBySubscription.put(added.id(), 0L);
      events.add(new GatewayTopics.Event.Advanced(added.id(), 0, null));
    }
  }

  private <M> void respond(Route request, Topic<M> topic, M message) {
    NodeId responder = request.destination();
    Route route = new Route(responder, getLocalNode(), topic.id());
    loop.execute(() -> deliver(route, topic.codec().encode(message)));
  }

  private Bytes encodeView() {
    Hash stateHash = debit.transfer().terms().nextStateHash();
    return ZoneOperations.READ_CHANNEL.encodeResult(
        new ChannelView(
            CHANNEL, STATE_COUNT, stateHash, 1, Hash.ZERO, TOTALS, Int128.of(750), false, 1, 1));
  }

  private Bytes encodePage() {
    List<StateRecord> states =
        LongStream.rangeClosed(1, STATE_COUNT)
            .mapToObj(sequence -> new StateEvidence(createDebit(sequence), OPENING))
            .map(state -> StateRecord.ofFinal(state, countersignature))
            .toList();
    return new Bytes(QueryTopics.STATE_PAGE.encode(new StatePage(states, STATE_COUNT)));
  }

  private Bytes encodeCredit() {
    CreditState state =
        new CreditState(
            CHANNEL, Hash.ZERO, 1, new CreditOpening(1, Hash.ZERO, 1, TOTALS, Hash.ZERO));
    CreditRecord record =
        new CreditRecord(
            new CreditEvidence(state, debit.inclusion()), CreditRecord.Source.PAYMENT, debit);
    return new Bytes(Codec.of(CreditRecord.class).encode(record));
  }

  private static DebitEvidence createDebit(long sequence) {
    Address recipient = new Address(1, KEY.getPublicKey());
    SignedTransfer transfer =
        SignedTransfer.sign(
            Transfer.create(
                Hash.ZERO, CHANNEL, recipient, 250, sequence, Hash.ZERO, 1, "sample", OPENING),
            KEY);
    BlockHeader header =
        new BlockHeader(Hash.ZERO, 0, 0, sequence, Hash.ZERO, 1, 1, 1, 8, Hash.ZERO, Hash.ZERO);
    List<Hash> path = Collections.nCopies(3, transfer.id());
    return new DebitEvidence(
        transfer, 1, new Inclusion(new SignedHeader(header, transfer.signature()), 0, path));
  }
}
