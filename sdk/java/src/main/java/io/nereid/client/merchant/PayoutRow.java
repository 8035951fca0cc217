package io.nereid.client.merchant;

import io.nereid.client.wallet.Payment;

/** A payment of a payout file, and the line on which it ends. */
public record PayoutRow(long line, Payment payment) {}
