/**
 * The part of a watchtower that every payment waits for: it checks, appends, syncs and acknowledges
 * blocks, and copies the end of each chain from its peers.
 *
 * <p>It has its own event loop, and never calls into history. History calls {@link
 * io.nereid.watchtower.acceptor.BlockAcceptor} and implements {@link
 * io.nereid.watchtower.acceptor.History}. See journal/acceptor.md.
 */
package io.nereid.watchtower.acceptor;
