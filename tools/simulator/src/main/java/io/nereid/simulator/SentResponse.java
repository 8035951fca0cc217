package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpRequest;

/**
 * A complete HTTP response, or one chunk of a streamed one, at the moment of sending, whether or
 * not it will arrive.
 */
public record SentResponse(Host server, Host client, HttpRequest request, int status, Bytes body) {}
