package io.nereid.testkit.load;

/**
 * A payment that may or may not have reached its recipient.
 *
 * @param debited whether its debit is proved, and so is part of the sender's expected state
 */
public record UnknownPayment(int sender, int recipient, long amount, boolean debited) {}
