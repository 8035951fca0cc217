package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.zone.state.ChannelGrants;
import io.nereid.zone.state.ZoneState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the transfers of absent grants out of the log, and the channel's history out of a grantee's
 * answers. Owned by the event loop.
 */
record GrantGate(ZoneState state, ReleaseQueue releases) {
  /** Returns why no state could make the version 2 {@code transfer} valid. */
  static @Nullable ApiError findError(SignedTransfer transfer, boolean areGrantsEnabled) {
    if (transfer.terms().split() != null && !areGrantsEnabled) {
      return ApiError.of(
          ErrorCode.NOT_ENABLED,
          "the operator has not run 'nereid operator enable-grants' on this network");
    }
    try {
      transfer.requireConsistent();
      return null;
    } catch (VerificationException e) {
      return ApiError.of(ErrorCode.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Fails a new draw that has an opening of the payee's choice. Its refusals would show the
   * channel's totals, and no search would precede it.
   */
  boolean tryRejectUnprepared(SignedTransfer transfer, Reply<?> reply) {
    if (!transfer.hasPayeeSigner() || state.isSequenceTaken(transfer.terms())) {
      return false;
    }
    String message = "transfer " + transfer.id() + " has a mandate or a hold; send it to /v1/draws";
    reply.fail(new ApiError(ErrorCode.MALFORMED, message, false, 0, null, null));
    return true;
  }

  /**
   * Fails {@code request}, whose sequence is not taken, unless it needs no grant or that is logged.
   */
  boolean tryReject(Request request) {
    GrantChain grants = request.submission.transfer().grants();
    if (grants == null) {
      return false;
    }
    ChannelGrants.Status status = getStatus(request.submission.transfer(), grants);
    if (status == ChannelGrants.Status.NOT_LOGGED) {
      request.fail(createUnknownError(request.terms().grantId()));
    } else if (status == ChannelGrants.Status.ENDED) {
      // The answer is final, and a rebuild could still undo an end that is not released.
      releases.runWhenReleased(() -> request.fail(createEndedError(request.terms().grantId())));
    }
    return status != ChannelGrants.Status.LOGGED;
  }

  /**
   * Replaces a conflict by an error. With the winner, a revoked device could read the whole chain;
   * under an ended grant, the error does not even show whether the sequence is taken.
   */
  Reply<Outcome> hideWinner(SignedTransfer transfer, Reply<Outcome> reply) {
    GrantChain grants = transfer.grants();
    if (grants == null) {
      return reply;
    }
    return reply.continueWith(
        outcome -> {
          if (!(outcome instanceof Outcome.Conflict)) {
            reply.succeed(outcome);
          } else if (getStatus(transfer, grants) == ChannelGrants.Status.LOGGED) {
            reply.fail(
                ApiError.of(
                    ErrorCode.SEQUENCE_TAKEN,
                    "another transfer has sequence " + transfer.terms().sequence()));
          } else {
            reply.fail(createEndedError(transfer.terms().grantId()));
          }
        });
  }

  /** Returns whether {@code transfer} needs no grant, or that is logged. */
  boolean isLogged(SignedTransfer transfer) {
    GrantChain grants = transfer.grants();
    return grants == null || getStatus(transfer, grants) == ChannelGrants.Status.LOGGED;
  }

  private ChannelGrants.Status getStatus(SignedTransfer transfer, GrantChain grants) {
    return state
        .getGrants(transfer.terms().sender().key())
        .getStatus(Objects.requireNonNull(transfer.terms().grantId()), grants.terms().number());
  }

  static ApiError createUnknownError(@Nullable Hash grantId) {
    return ApiError.of(ErrorCode.UNKNOWN_GRANT, "the zone has not logged grant " + grantId);
  }

  static ApiError createEndedError(@Nullable Hash grantId) {
    return ApiError.of(ErrorCode.GRANT_ENDED, "grant " + grantId + " has ended");
  }
}
