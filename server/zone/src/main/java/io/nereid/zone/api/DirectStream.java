package io.nereid.zone.api;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.zone.leader.ChannelWatchers;
import io.nereid.zone.leader.Leader;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream whose client is connected to the leader itself. It ends with the term. */
final class DirectStream implements ChainStream.Source, ChannelWatchers.Watcher {
  private final Leader leader;
  private final Address channel;
  private final ChainName chain;
  private final ReadAuthorization token;
  private final ChainStream stream;

  DirectStream(
      ChainStream.Context context,
      HttpExchange exchange,
      Leader leader,
      ChainName chain,
      long from,
      ReadAuthorization token) {
    this.leader = leader;
    this.channel = token.request().channel();
    this.chain = chain;
    this.token = token;
    Duration lifetime = Duration.ofMillis(token.computeExpiry() - leader.getTimeMillis());
    this.stream = new ChainStream(context, exchange, from, token, lifetime, this);
  }

  void start() {
    leader.getWatchers().add(channel, chain, this);
    leader
        .getReads()
        .readChannels(
            List.of(channel),
            new Reply<>() {
              @Override
              public void succeed(List<ChannelView> views) {
                ChannelView view = views.getFirst();
                stream.advance(
                    chain == ChainName.STATES ? view.sequence() : view.creditSequence(), null);
              }

              @Override
              public void fail(ApiError error) {
                stream.close(error);
              }
            });
  }

  @Override
  public void readPage(long from, int limit, Reply<List<?>> reply) {
    PageQuery query = new PageQuery(channel, from, limit, null);
    if (chain == ChainName.STATES) {
      leader.getReads().readStates(query, reply.continueWith(page -> reply.succeed(page.states())));
    } else {
      leader
          .getReads()
          .readCredits(query, reply.continueWith(page -> reply.succeed(page.credits())));
    }
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public void unsubscribe() {
    leader.getWatchers().remove(channel, chain, this);
  }

  @Override
  public ReadAuthorization getToken() {
    return token;
  }

  @Override
  public void onAdvanced(long sequence, @Nullable CreditRecord credit) {
    stream.advance(sequence, credit);
  }

  @Override
  public void onClosed(ApiError error) {
    stream.close(error);
  }
}
