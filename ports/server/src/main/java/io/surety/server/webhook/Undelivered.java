package io.surety.server.webhook;

/** Why a delivery failed, in words that anyone may read. It has no cause, since a library's message may quote a secret. */
final class Undelivered extends Exception {
    Undelivered(String reason) {
        super(reason);
    }
}
