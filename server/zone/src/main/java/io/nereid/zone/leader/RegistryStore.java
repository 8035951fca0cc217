package io.nereid.zone.leader;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import io.nereid.zone.ZoneLimits;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group's newest ledger head, so that a leader has current keys after a restart or an
 * election during a ledger outage. {@link LedgerFollower} rejects a head that is too old. Owned by
 * the event loop.
 */
public final class RegistryStore {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryStore.class);
  private static final Topic<Message> TOPIC = Topic.of(52, Message.class);
  private static final Codec<StoredHead> CODEC = Codec.of(StoredHead.class).withVersion(1);

  /** Between the replicas of one group. */
  sealed interface Message {}

  /** Asks for the receiver's head, if it is above {@code knownHeight}. */
  @Variant(1)
  record FetchHead(long knownHeight) implements Message {}

  @Variant(2)
  record NewHead(LedgerHead head) implements Message {}

  private record StoredHead(LedgerHead head) {}

  private final Environment env;
  private final Genesis genesis;
  private final AtomicFile file;
  private final List<NodeId> peers;
  private final long ledgerTimeoutNanos;
  private long lastLedgerHeadNanos;
  private @Nullable LedgerHead head;

  /** The newest head that is not from a fork of the ledger. No other is stored or sent. */
  private @Nullable LedgerHead sharedHead;

  private Consumer<LedgerHead> peerHeadListener = _ -> {};
  private boolean isWriting;

  /** Whether the ledger or a peer has sent a head since the start. The file alone may be old. */
  private boolean isConfirmed;

  public RegistryStore(Environment env, Genesis genesis) {
    this.env = env;
    this.genesis = genesis;
    NodeId localNode = env.network().getLocalNode();
    peers =
        NodeId.listReplicas(localNode.zone()).stream().filter(it -> !it.equals(localNode)).toList();
    file =
        new AtomicFile(
            env.disk(),
            "key-registry",
            new FileIdentity(genesis.computeNetworkId(), "zone-" + localNode.zone()));
    try {
      head = file.read().map(CODEC::decode).map(StoredHead::head).orElse(null);
    } catch (CorruptDataException e) {
      LOG.warn("Ignored the corrupt key-registry file: {}", e.getMessage());
    }
    sharedHead = head;
    ledgerTimeoutNanos =
        ZoneLimits.REGISTRY_POLL_PERIOD.plusMillis(2L * genesis.blockIntervalMillis()).toNanos();
    env.network().subscribe(TOPIC, this::onMessage);
    lastLedgerHeadNanos = env.loop().nanoTime() - ledgerTimeoutNanos;
    env.loop().scheduleRepeating(ZoneLimits.REGISTRY_POLL_PERIOD, this::pollPeers);
  }

  /** Returns the newest known head, which may come from the file alone. */
  public @Nullable LedgerHead getHead() {
    return head;
  }

  /** Returns null until the ledger or a peer has sent a head to this process. */
  @Nullable LedgerHead getConfirmedHead() {
    return isConfirmed ? head : null;
  }

  /** {@code listener} receives the newest known head after each valid one from a peer. */
  public void setPeerHeadListener(Consumer<LedgerHead> listener) {
    peerHeadListener = listener;
  }

  /** {@code extendsLog} tells that the ledger had confirmed the epoch of the group's log. */
  public void onLedgerHead(LedgerHead newHead, boolean extendsLog) {
    lastLedgerHeadNanos = env.loop().nanoTime();
    adoptHead(newHead);
    if (extendsLog) {
      shareHead(newHead);
    }
  }

  private void adoptHead(LedgerHead newHead) {
    isConfirmed = true;
    if (head == null || newHead.getHeight() > head.getHeight()) {
      head = newHead;
    }
  }

  private void shareHead(LedgerHead newHead) {
    LedgerHead prior = sharedHead;
    if (prior != null && newHead.getHeight() <= prior.getHeight()) {
      return;
    }
    if (prior != null && !prior.toRegistry().equals(newHead.toRegistry())) {
      sendToPeers(new NewHead(newHead));
    }
    sharedHead = newHead;
    if (!isWriting) {
      writeHead(newHead);
    }
  }

  /** Stores a head with unchanged keys too, since only its height shows that they are current. */
  private void writeHead(LedgerHead written) {
    isWriting = true;
    env.loop()
        .runBlocking(
            () -> file.write(CODEC.encode(new StoredHead(written))),
            () -> {
              isWriting = false;
              if (sharedHead != null && sharedHead.getHeight() > written.getHeight()) {
                writeHead(sharedHead);
              }
            });
  }

  private void pollPeers() {
    if (env.loop().nanoTime() - lastLedgerHeadNanos >= ledgerTimeoutNanos) {
      LedgerHead confirmed = getConfirmedHead();
      sendToPeers(new FetchHead(confirmed == null ? 0 : confirmed.getHeight()));
    }
  }

  private void sendToPeers(Message message) {
    peers.forEach(peer -> env.network().send(peer, TOPIC, message));
  }

  private void onMessage(NodeId sender, Message message) {
    if (!peers.contains(sender)) {
      return;
    }
    switch (message) {
      case FetchHead(long knownHeight) -> {
        if (sharedHead != null && sharedHead.getHeight() > knownHeight) {
          env.network().send(sender, TOPIC, new NewHead(sharedHead));
        }
      }
      case NewHead(LedgerHead newHead) -> {
        try {
          newHead.verify(genesis);
        } catch (VerificationException e) {
          LOG.warn("Dropped a ledger head from {}: {}", sender, e.getMessage());
          return;
        }
        adoptHead(newHead);
        shareHead(newHead);
        peerHeadListener.accept(Objects.requireNonNull(head));
      }
    }
  }
}
