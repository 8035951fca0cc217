package io.nereid.watchtower.api;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.api.SupportLookup.Answer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the support lookups that {@link SupportRoute} has admitted. Owned by the event loop. */
record SupportSearch(ArchiveHistory history) {
  /** A page of this size is never cut short, so a shorter one holds every match. */
  private static final int PAGE_SIZE = PageQuery.MIN_PARTIAL_PAGE_SIZE;

  void answerQuery(SupportLookup.Query query, Reply<Answer> reply) {
    switch (query) {
      case SupportLookup.ByChannel(Address channel, @Nullable String reference) ->
          readChannel(
              new SupportLookup.ByChannelPage(
                  channel, StatePage.MAX_SEQUENCE, StatePage.MAX_SEQUENCE),
              reference,
              reply);
      case SupportLookup.ByChannelPage page -> readChannel(page, null, reply);
      case SupportLookup.ByTransfer(Hash id) ->
          // Only an absence needs a current copy, so a hit does not wait for the other zones.
          findTransfer(
              id,
              reply,
              () ->
                  listCurrentZones(
                      zones -> findTransfer(id, reply, () -> reply.succeed(createAbsence(zones)))));
    }
  }

  private void readChannel(
      SupportLookup.ByChannelPage page, @Nullable String reference, Reply<Answer> reply) {
    history.readEvidence(
        page.channel(), reply.continueWith(heads -> readChains(page, reference, heads, reply)));
  }

  private void readChains(
      SupportLookup.ByChannelPage page,
      @Nullable String reference,
      ChannelEvidence heads,
      Reply<Answer> reply) {
    long stateHead = heads.state() == null ? 0 : heads.state().terms().sequence();
    long creditHead = heads.credit() == null ? 0 : heads.credit().getCreditSequence();
    PageQuery states = selectPage(page.channel(), reference, Math.min(stateHead, page.sequence()));
    PageQuery credits =
        selectPage(page.channel(), reference, Math.min(creditHead, page.creditSequence()));
    history.readStates(
        states,
        reply.continueWith(
            sent ->
                history.readCredits(
                    credits,
                    reply.continueWith(
                        received -> {
                          boolean hasMore =
                              reference == null
                                  ? Math.max(states.from(), credits.from()) > 1
                                  : Math.max(sent.states().size(), received.credits().size())
                                      == PAGE_SIZE;
                          reply.succeed(
                              new Answer(
                                  heads,
                                  sent.states().stream()
                                      .filter(it -> it.terms().sequence() <= page.sequence())
                                      .toList(),
                                  received.credits().stream()
                                      .filter(it -> it.getCreditSequence() <= page.creditSequence())
                                      .toList(),
                                  hasMore,
                                  null,
                                  List.of()));
                        }))));
  }

  private static PageQuery selectPage(
      Address channel, @Nullable String reference, long lastSequence) {
    long from = reference == null ? Math.max(1, lastSequence - PAGE_SIZE + 1) : 1;
    return new PageQuery(channel, from, PAGE_SIZE, reference);
  }

  private void findTransfer(Hash id, Reply<Answer> reply, Runnable onAbsent) {
    if (history.listReaders().isEmpty()) {
      reply.succeed(createAbsence(List.of()));
      return;
    }
    readHistory(
        history.listReaders().iterator().next(),
        archive -> Optional.ofNullable(archive.findTransfer(id)),
        reply.continueWith(
            position -> position.ifPresentOrElse(it -> readTransfer(it, reply), onAbsent)));
  }

  private void readTransfer(ZoneHistory.Position position, Reply<Answer> reply) {
    Reply<StatePage> resolved =
        reply.continueWith(
            page ->
                reply.succeed(new Answer(null, page.states(), List.of(), false, null, List.of())));
    readHistory(
        history.getReader(position.zone()),
        archive -> archive.readTransfer(position),
        reply.continueWith(
            found -> {
              if (found.refusal() != null) {
                reply.succeed(found);
              } else {
                history.resolvePage(new StatePage(found.states(), 0), resolved);
              }
            }));
  }

  private void listCurrentZones(Consumer<List<Integer>> callback) {
    Map<Integer, Boolean> results = new TreeMap<>();
    for (PublicReader reader : history.listReaders()) {
      reader.awaitCurrent(
          isCurrent -> {
            results.put(reader.getArchive().getZone(), isCurrent);
            if (results.size() == history.listReaders().size()) {
              results.values().removeIf(it -> !it);
              callback.accept(List.copyOf(results.keySet()));
            }
          });
    }
  }

  private static <T> void readHistory(
      PublicReader reader, Function<ZoneHistory, @Nullable T> query, Reply<T> reply) {
    reader.readHistory(
        query,
        result -> {
          if (result == null) {
            reply.fail(
                ArchiveHistory.createUnavailableError("the archive is busy or awaits repair"));
          } else {
            reply.succeed(result);
          }
        });
  }

  private static Answer createAbsence(List<Integer> checkedZones) {
    return new Answer(null, List.of(), List.of(), false, null, checkedZones);
  }
}
