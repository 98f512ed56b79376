package io.surety.query.manifest;

/**
 * An order to send a task's changes somewhere.
 *
 * @param receiver only a name. Each node has its address and headers in a file, since those are secrets.
 */
public record WebhookDefinition(String name, String task, String receiver) {}
