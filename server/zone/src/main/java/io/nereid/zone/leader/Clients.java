package io.nereid.zone.leader;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Inbox;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a group replica's leaders tell the loop that serves its clients. That loop learns of these
 * calls and of the leaders' replies in their order. Call it on the replica's event loop.
 */
public interface Clients {
  /** Returns the clients' calls, which the replica's event loop runs. */
  Inbox getCalls();

  void onTermStarted(Leader leader);

  /** Ends the streams of {@code zone}. Those of gateways continue with its next leader. */
  void onTermEnded(int zone, ApiError error);

  void onReleased(ProvenBlock block);

  /** Returns whether so many released blocks await the client loop that payments must wait. */
  boolean isLagging();

  /** Reports a revocation that a released block holds. */
  void onRevoked(Revocation.Terms terms);

  /** Reports the receipt of a payment that was answered as pending. */
  void onLateReceipt(int zone, Receipt receipt);

  /** Reports that a countersignature in an earlier outcome of {@code zone} may be forged. */
  void onCreditsRejected(int zone);

  /** Passes on {@code records}, with the receipts that this term has sent lately. */
  void completeRecords(int zone, List<StateRecord> records, Consumer<List<StateRecord>> callback);

  /** Returns how many gateways this replica has heard within {@code timeout}, as a follower too. */
  int countHeardGateways(Duration timeout);
}
