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
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream whose client is connected to the leader itself. It ends with the term. */
final class DirectStream implements ChainStream.Source, ChannelWatchers.Watcher {
  private final ZoneFeed feed;
  private final Address channel;
  private final ChainName chain;
  private final ReadAuthorization token;
  private final ChainStream stream;

  DirectStream(
      ChainStream.Context context,
      HttpExchange exchange,
      ZoneFeed feed,
      ChainName chain,
      long from,
      ReadAuthorization token) {
    this.feed = feed;
    this.channel = token.request().channel();
    this.chain = chain;
    this.token = token;
    Duration lifetime = Duration.ofMillis(token.computeExpiry() - feed.getTimeMillis());
    this.stream = new ChainStream(context, exchange, chain, from, token, lifetime, this);
  }

  void start() {
    feed.getWatchers().add(channel, chain, this);
    feed.<ChannelView>callReads(
        new Reply<>() {
          @Override
          public void succeed(ChannelView view) {
            stream.advance(
                chain == ChainName.STATES ? view.sequence() : view.creditSequence(), null);
          }

          @Override
          public void fail(ApiError error) {
            stream.close(error);
          }
        },
        (reads, reply) -> reads.readChannel(channel, reply));
  }

  @Override
  public void readPage(long from, int limit, Reply<List<?>> reply) {
    PageQuery query = new PageQuery(channel, from, limit, null);
    feed.callReads(
        reply,
        (reads, result) -> {
          if (chain == ChainName.STATES) {
            reads.readStates(query, result.continueWith(page -> result.succeed(page.states())));
          } else {
            reads.readCredits(query, result.continueWith(page -> result.succeed(page.credits())));
          }
        });
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public void unsubscribe() {
    feed.getWatchers().remove(channel, chain, this);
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
