package io.nereid.zone.leader;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.ChannelGrants;
import io.nereid.zone.state.ZoneState;
import java.util.Objects;

/**
 * Serves payees. They sign whole transfers, but may learn neither a channel's totals nor its other
 * payments. Owned by the event loop.
 */
public final class DrawService {
  /** No leader's clock is over 10 s behind a view's time, so none finds the expiry too far. */
  private static final long LIFETIME_MILLIS =
      Transfer.MAX_LIFETIME_MILLIS - ChannelView.MAX_TIME_LEAD_MILLIS;

  /** Takes a draw once its opening is decrypted. */
  interface Submitter {
    void submit(Submission submission, long arrivalNanos, Reply<Outcome> reply);
  }

  /** A channel and a grant at one released block. */
  private record Head(ChannelView view, GrantStatus status) {}

  private final EventLoop loop;
  private final ZoneState state;
  private final int generation;
  private final SigningKey key;
  private final OpeningCipher cipher;
  private final ReadBarrier barrier;
  private final ZoneReads reads;
  private final OpenReplies replies;
  private final SequenceReservations reservations;
  private final Submitter submitter;

  DrawService(
      EventLoop loop,
      ZoneState state,
      int generation,
      SigningKey key,
      ReadBarrier barrier,
      ZoneReads reads,
      OpenReplies replies,
      SequenceReservations reservations,
      Submitter submitter) {
    this.loop = loop;
    this.state = state;
    this.generation = generation;
    this.key = key;
    this.cipher = new OpeningCipher(key);
    this.barrier = barrier;
    this.reads = reads;
    this.replies = replies;
    this.reservations = reservations;
    this.submitter = submitter;
  }

  /** The caller has verified the signatures of {@code query}. */
  public void readStatus(GrantQuery query, Reply<SignedGrantStatus> reply) {
    Grant.Terms grant = requireNetwork(query.grants());
    Reply<SignedGrantStatus> tracked = replies.track(reply);
    barrier.addRead(
        () -> computeStatus(grant),
        status ->
            loop.compute(
                () -> SignedGrantStatus.sign(query, status, generation, key), tracked::succeed));
  }

  /**
   * The caller has verified the signatures of {@code request}. The answer does not depend on the
   * balance, which a payee could otherwise find by a binary search, without charging anything.
   */
  public void prepareDraw(DrawRequest request, Reply<PreparedDraw> reply) {
    Grant.Terms grant = requireNetwork(request.grants());
    Reply<PreparedDraw> tracked = replies.track(reply);
    barrier.addRead(
        () -> new Head(reads.createView(grant.channel()), computeStatus(grant)),
        head -> {
          if (head.status.state() == GrantStatus.State.NOT_LOGGED) {
            tracked.fail(GrantGate.createUnknownError(grant.computeId()));
            return;
          }
          reads.queryStates(
              head.view,
              new PageQuery(grant.channel(), 1, 1, request.reference(), grant.recipient(), null),
              ReadPriority.HISTORY,
              tracked.continueWith(page -> answerRequest(request, head, page, tracked)));
        });
  }

  /** {@code arrivalNanos} is when this process received {@code draw}. */
  public void submitDraw(Draw draw, long arrivalNanos, Reply<Outcome> reply) {
    SignedTransfer transfer = draw.transfer();
    StateOpening opening = cipher.decrypt(transfer.id(), draw.encryptedOpening());
    if (opening == null) {
      // The zone may have debited the transfer under an earlier key.
      String message =
          "encrypted_opening is not from this zone's current key for transfer "
              + transfer.id()
              + "; prepare the draw again";
      reply.fail(new ApiError(ErrorCode.MALFORMED, message, false, 0, null, null));
      return;
    }
    boolean isCapture = Objects.requireNonNull(transfer.grants()).terms().kind() == Grant.Kind.HOLD;
    submitter.submit(
        new Submission(transfer, opening),
        arrivalNanos,
        isCapture ? watchCapture(transfer.terms(), reply) : reply);
  }

  private Reply<Outcome> watchCapture(Transfer terms, Reply<Outcome> reply) {
    Hash holdId = Objects.requireNonNull(terms.grantId());
    return new Reply<>() {
      @Override
      public void setTrace(PaymentTrace trace) {
        reply.setTrace(trace);
      }

      @Override
      public void succeed(Outcome outcome) {
        reservations.onDecided(terms.sender(), holdId);
        reply.succeed(outcome);
      }

      @Override
      public void fail(ApiError error) {
        if (error.code() == ErrorCode.SEQUENCE_TAKEN) {
          reservations.onConflict(terms.sender(), holdId);
        }
        reply.fail(error);
      }
    };
  }

  private void answerRequest(
      DrawRequest request, Head head, StatePage matches, Reply<PreparedDraw> reply) {
    Grant.Terms grant = request.grants().terms();
    boolean isActive = head.status.state() == GrantStatus.State.ACTIVE;
    StateRecord paid = matches.states().isEmpty() ? null : matches.states().getFirst();
    if (paid != null && (isActive || isPartyTo(grant.grantee(), paid.state().debit().transfer()))) {
      reply.succeed(new PreparedDraw.Paid(Outcome.fromRecord(paid.terms().computeId(), paid)));
    } else if (isActive) {
      Hash salt = Hash.generate(loop.getRandom());
      loop.compute(() -> createTerms(request, head, salt), reply::succeed);
    } else {
      loop.<PreparedDraw>compute(
          () -> PreparedDraw.Ended.sign(request, head.status.blockTime(), generation, key),
          reply::succeed);
    }
  }

  /**
   * A revoked device can sign a mandate for any recipient, which the zone cannot tell from an ended
   * one. So that shows only what {@code grantee} has received or signed.
   */
  private static boolean isPartyTo(PublicKey grantee, SignedTransfer payment) {
    GrantChain grants = payment.grants();
    return grantee.equals(payment.terms().recipient().key())
        || (grants != null && grantee.equals(grants.terms().grantee()));
  }

  /** Runs on a worker. The opening absorbs every credit. */
  private PreparedDraw createTerms(DrawRequest request, Head head, Hash salt) {
    ChannelView view = head.view;
    StateOpening opening = new StateOpening(view.totals().addDebit(request.amount()), salt);
    Transfer terms =
        request
            .toTransfer(view.sequence() + 1, view.stateHash(), view.zoneTime() + LIFETIME_MILLIS)
            .withOpening(opening);
    return PreparedDraw.Unpaid.sign(
        terms,
        cipher.encrypt(terms.computeId(), opening),
        head.status.blockTime(),
        request.nonce(),
        generation,
        key);
  }

  /** It goes by block time, which no later leader can undo. */
  private GrantStatus computeStatus(Grant.Terms grant) {
    long time = state.getHead().time();
    ChannelGrants row = state.getGrants(grant.channel().key());
    ActiveGrant logged = row.findGrant(grant.computeId());
    if (time > grant.expiresAt()) {
      return GrantStatus.ofInactive(GrantStatus.State.EXPIRED, time);
    }
    if (logged != null) {
      ActiveGrant current = logged.advanceTo(time);
      return new GrantStatus(
          GrantStatus.State.ACTIVE,
          current.usage().periodStart(),
          current.usage().spent(),
          current.computeRemainder(),
          time);
    }
    if (state.getChannel(grant.channel()).exiting()) {
      return GrantStatus.ofInactive(GrantStatus.State.EXITED, time);
    }
    boolean mayBeLogged = grant.number() > row.lastNumber() && time <= grant.deadline();
    return GrantStatus.ofInactive(
        mayBeLogged ? GrantStatus.State.NOT_LOGGED : GrantStatus.State.ENDED, time);
  }

  private Grant.Terms requireNetwork(GrantChain grants) {
    Hash networkId = grants.terms().networkId();
    if (!networkId.equals(state.getNetworkId())) {
      throw new ApiException(
          ErrorCode.WRONG_NETWORK,
          "network_id is " + networkId + ", expected " + state.getNetworkId());
    }
    return grants.terms();
  }
}
