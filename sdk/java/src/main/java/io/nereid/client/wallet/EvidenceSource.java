package io.nereid.client.wallet;

/** Who confirmed that the wallet's evidence is the latest. */
public enum EvidenceSource {
  ZONE,
  /** The zone did not answer. */
  WATCHTOWERS,
  /** Nobody answered; the evidence comes from the wallet's own files. */
  WALLET
}
