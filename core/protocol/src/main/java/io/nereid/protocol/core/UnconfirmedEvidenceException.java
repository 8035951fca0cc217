package io.nereid.protocol.core;

/** Signed evidence that the known ledger head does not confirm. A later head may. */
public final class UnconfirmedEvidenceException extends VerificationException {
  private static final long serialVersionUID = 1;

  public UnconfirmedEvidenceException(String message) {
    super(message);
  }
}
